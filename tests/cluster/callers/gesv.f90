! Calls pdgesv and pzgesv, whoever supplies them, and prints a line for each case: its name, INFO, and x.
! With an argument, it adds the cases that ScaLAPACK's own routines do not take, or do not survive.
program gesv
  use, intrinsic :: ieee_arithmetic
  implicit none
  integer, parameter :: dp = kind(1d0)
  integer :: rank, ranks, context, nprow, npcol, myrow, mycol

  call blacs_pinfo(rank, ranks)
  call blacs_get(-1, 0, context)
  call blacs_gridinit(context, "C", 2, ranks/2)
  call blacs_gridinfo(context, nprow, npcol, myrow, mycol)

  call run("real", n=203, nrhs=3, mb=16, nb=16, offset=0, source=0)
  call run("complex", n=150, nrhs=9, mb=7, nb=7, offset=14, source=1)
  call run("tiny", n=3, nrhs=1, mb=64, nb=64, offset=0, source=1)
  call run("empty", n=0, nrhs=1, mb=4, nb=4, offset=0, source=0)
  call run("singular", n=40, nrhs=1, mb=4, nb=4, offset=0, source=0)
  call run("negative", n=20, nrhs=-1, mb=4, nb=4, offset=0, source=0)
  if (command_argument_count() > 0) then
    call run("unaligned", n=101, nrhs=5, mb=6, nb=10, offset=3, source=1)
    call run("nan", n=40, nrhs=1, mb=4, nb=4, offset=0, source=0)
  end if
  call blacs_exit(0)

contains

  ! test_libraries.py has the same formula.
  complex(dp) function entry(name, i, j)
    character(*), intent(in) :: name
    integer, intent(in) :: i, j
    entry = sin(real(i*i*j + 3*j*j + i, dp))
    if (name == "complex") entry = entry + (0, 1)*cos(real(i*j*j + i, dp))
    if (name == "singular" .and. j == 7) entry = 0
    if (name == "nan" .and. i == 38 .and. j == 7) entry = ieee_value(1d0, ieee_quiet_nan)
  end function

  ! The system lies in larger matrices, from `offset` on. Column j of b is column n + j of the formula.
  subroutine run(name, n, nrhs, mb, nb, offset, source)
    character(*), intent(in) :: name
    integer, intent(in) :: n, nrhs, mb, nb, offset, source
    complex(dp), allocatable :: a(:, :), b(:, :), before(:, :)
    real(dp), allocatable :: real_a(:, :), real_b(:, :)
    complex(dp) :: x(n, max(nrhs, 0))
    integer :: desca(9), descb(9), pivots(n + offset + 2 + mb), info, i, j

    call distribute(name, n + offset + 2, n + offset + 2, mb, nb, source, -offset, -offset, a, desca)
    call distribute(name, n + offset + 2, abs(nrhs) + offset + 1, mb, nb, source, -offset, n - offset, b, descb)
    before = b
    if (name == "complex") then
      call pzgesv(n, nrhs, a, offset + 1, offset + 1, desca, pivots, b, offset + 1, offset + 1, descb, info)
    else
      real_a = real(a)
      real_b = real(b)
      call pdgesv(n, nrhs, real_a, offset + 1, offset + 1, desca, pivots, real_b, offset + 1, offset + 1, descb, info)
      b = real_b
    end if
    do j = 1, nrhs
      do i = 1, n
        call pzelget("A", " ", x(i, j), b, offset + i, offset + j, descb)
        call pzelset(b, offset + i, offset + j, descb, entry(name, i, n + j))
      end do
    end do
    if (any(b /= before)) error stop "entries outside the right-hand sides were changed"
    if (rank == 0) print "(a, 1x, a, 1x, i0, *(1x, es24.16e3))", "case", name, info, x
  end subroutine

  subroutine distribute(name, m, n, mb, nb, source, row_shift, col_shift, local, descriptor)
    character(*), intent(in) :: name
    integer, intent(in) :: m, n, mb, nb, source, row_shift, col_shift
    complex(dp), allocatable, intent(out) :: local(:, :)
    integer, intent(out) :: descriptor(9)
    integer, external :: numroc, indxl2g
    integer :: rows, i, j, info
    rows = numroc(m, mb, myrow, source, nprow)
    call descinit(descriptor, m, n, mb, nb, source, source, context, rows + 3, info)
    allocate (local(rows + 3, numroc(n, nb, mycol, source, npcol)), source=(0d0, 0d0))
    do j = 1, size(local, 2)
      do i = 1, rows
        local(i, j) = entry(name, indxl2g(i, mb, myrow, source, nprow) + row_shift, &
                            indxl2g(j, nb, mycol, source, npcol) + col_shift)
      end do
    end do
  end subroutine

end program

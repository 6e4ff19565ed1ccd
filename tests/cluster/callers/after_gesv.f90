! Goes on from p?gesv and p?getrf, whoever supplies them, as programs do. Each line has a case, INFO and a number:
! for a solve, the sum of the errors in x.
program after_gesv
  implicit none
  integer, parameter :: dp = kind(1d0), n = 21, nb = 4, first = nb + 1, m = n + nb + 1, room = 10000
  complex(dp) :: whole(n, n), x(n)
  complex(dp), allocatable :: z(:, :), y(:, :)
  real(dp), allocatable :: a(:, :), b(:, :), copy(:, :), before(:, :)
  real(dp) :: work(room), number
  integer :: rank, ranks, context, nprow, npcol, myrow, mycol, desc(9), pivots(m + nb), iwork(room), info, i, j, rows
  integer, external :: numroc

  call blacs_pinfo(rank, ranks)
  call blacs_get(-1, 0, context)
  call blacs_gridinit(context, "C", 2, ranks/2)
  call blacs_gridinfo(context, nprow, npcol, myrow, mycol)
  rows = numroc(m, nb, myrow, 0, nprow)
  call descinit(desc, m, m, nb, nb, 0, 0, context, rows, info)
  whole = reshape([((cmplx(sin(real(i*i*j + 3*j*j + i, dp)), cos(real(i*j*j, dp)), dp), i=1, n), j=1, n)], [n, n])
  x = [(cmplx(i, -1, dp), i=1, n)]

  if (command_argument_count() == 0) call go_on_from_gesv

  whole = real(whole)
  x = real(x)
  a = real(spread_out(whole))
  call pdgetrf(n, n, a, first, first, desc, pivots, info)
  call solve("own-getrs", "T", n, transpose(whole))
  call pdgecon("1", n, a, first, first, desc, 1d0, number, work, room, iwork, room, info)
  call tell("own-gecon", number)
  call invert("own-getri")
  z = spread_out(whole*(1, 2))
  call pzgetrf(n, n, z, first, first, desc, pivots, info)
  call solve_complex("C", conjg(transpose(whole*(1, 2))))
  a = 1
  call pdgetrf(n, n, a, first, first, desc, pivots, info)
  call tell("singular", 0d0)
  call solve("after-singular", "N", n, whole)
  call blacs_exit(0)

contains

  subroutine go_on_from_gesv
    z = spread_out(whole)
    y = spread_out(reshape(x, [n, 1]))
    call pzgesv(n, 1, z, first, first, desc, pivots, y, first, first, desc, info)
    call solve_complex("N", whole)
    call solve_complex("T", transpose(whole))
    call solve_complex("c", conjg(transpose(whole)))

    whole = real(whole)
    x = real(x)
    before = real(spread_out(whole))
    a = before
    b = a
    call pdgesv(n, 0, a, first, first, desc, pivots, b, first, first, desc, info)
    copy = a
    call solve("without-loads", "N", n, whole)
    a = 2*before
    call pdgesv(n, 1, a, first, first, desc, pivots, b, first, first, desc, info)
    if (any(before == 7 .neqv. a == 14)) error stop "entries outside A were changed"
    call solve("transposed", "Conjugate", n, 2*transpose(whole))
    a = copy
    call solve("copied", "N", n, whole)
    call solve("part", "N", n - 1, whole)
    call pdelget("A", " ", number, a, first, first, desc)
    call tell("pivot", number)
    call pdgecon("1", n, a, first, first, desc, 1d0, number, work, room, iwork, room, info)
    call tell("gecon", number)
    call invert("getri")
    a = 2*copy
    call solve("scaled", "N", n, whole)
  end subroutine

  ! This process's share of a larger matrix of sevens.
  function spread_out(entries) result(local)
    complex(dp), intent(in) :: entries(:, :)
    complex(dp), allocatable :: local(:, :)
    integer :: i, j
    allocate (local(rows, numroc(m, nb, mycol, 0, npcol)), source=(7d0, 0d0))
    do j = 1, size(entries, 2)
      do i = 1, n
        call pzelset(local, nb + i, nb + j, desc, entries(i, j))
      end do
    end do
  end function

  subroutine tell(name, number)
    character(*), intent(in) :: name
    real(dp), intent(in) :: number
    if (rank == 0) print "(a, 1x, a, 1x, i0, 1x, es24.16e3, a)", "case", name, info, number, " 0"
  end subroutine

  subroutine tell_error(name)
    character(*), intent(in) :: name
    complex(dp) :: found(n)
    integer :: i
    do i = 1, n
      call pzelget("A", " ", found(i), y, nb + i, first, desc)
    end do
    call tell(name, sum(abs(found - x)))
  end subroutine

  subroutine solve_complex(trans, matrix)
    character(*), intent(in) :: trans
    complex(dp), intent(in) :: matrix(n, n)
    y = spread_out(reshape(matmul(matrix, x), [n, 1]))
    call pzgetrs(trans, n, 1, z, first, first, desc, pivots, y, first, first, desc, info)
    call tell_error("complex-"//trans)
  end subroutine

  subroutine solve(name, trans, order, matrix)
    character(*), intent(in) :: name, trans
    integer, intent(in) :: order
    complex(dp), intent(in) :: matrix(n, n)
    b = real(spread_out(reshape(matmul(matrix, x), [n, 1])))
    call pdgetrs(trans, order, 1, a, first, first, desc, pivots, b, first, first, desc, info)
    y = b
    call tell_error(name)
  end subroutine

  subroutine invert(name)
    character(*), intent(in) :: name
    call pdgetri(n, a, first, first, desc, pivots, work, room, iwork, room, info)
    call pdelget("A", " ", number, a, first, first, desc)
    call tell(name, number)
  end subroutine

end program

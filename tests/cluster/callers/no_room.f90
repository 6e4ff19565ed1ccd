! Keeps the matrices of PDGESV or PZGESV, on a grid with so many rows, from this first row and column on. The
! first is the cluster's, and the user's quota has no room for more. It prints INFO, and whether B then has
! the right x, or NaNs.
program no_room
  implicit none
  integer, parameter :: n = 300
  integer :: sizes(2), first, m, rank, ranks, grid, rows, cols, row, col, da(9), db(9), info, i, j, k
  integer, allocatable :: pivots(:, :), down(:), across(:)
  integer, external :: numroc, indxl2g
  T(8), allocatable :: a(:, :, :), b(:), whole(:, :, :), x(:)
  complex(8), parameter :: turn = (0.6d0, 0.8d0)
  character(9) :: word

  do i = 1, 2
    call get_command_argument(i, word)
    read (word, *) sizes(i)
  end do
  first = sizes(2)
  m = n + first - 1
  call blacs_pinfo(rank, ranks)
  call blacs_get(-1, 0, grid)
  call blacs_gridinit(grid, "R", sizes(1), ranks/sizes(1))
  call blacs_gridinfo(grid, rows, cols, row, col)
  down = [(indxl2g(i, 5, row, 0, rows), i=1, numroc(m, 5, row, 0, rows))]
  across = [(indxl2g(i, 5, col, 0, cols), i=1, numroc(m, 5, col, 0, cols))]
  call descinit(da, m, m, 5, 5, 0, 0, grid, size(down), info)
  call descinit(db, m, 1, 5, 5, 0, 0, grid, size(down), info)
  allocate (whole(m, m, 4), pivots(m + 5, 4))
  x = [(cos(1d0*i)*turn**i, i=1, m)]
  do k = 1, 2  ! sound ones, whose rows must be swapped
    whole(:, :, k) = reshape([((sin(1d0*i*j + k + j)*turn**j + merge(40, 0, i + j == m + first), i=1, m), j=1, m)], [m, m])
  end do
  whole(:, :, 3) = reshape([((-abs(sin(1d0*i*j + j)), i=1, m), j=1, m)], [m, m])
  do i = first, m  ! a floating body, and the same with six decimals
    whole(i, i, 3) = whole(i, i, 3) - sum(whole(i, first:, 3))
  end do
  whole(:, :, 4) = anint(1d6*real(whole(:, :, 3)))/1d6
  a = whole(down, across, :)

  do k = 1, 4
    b = matmul(whole(down, first:, k), x(first:))
    call GESV(n, 1, a(:, :, k), first, first, da, pivots(:, k), b, first, 1, db, info)
    call show()
  end do
  call solve_again("N", whole(:, :, 1), 1)
  call solve_again("N", whole(:, :, 2), 2)
  call solve_again("T", transpose(whole(:, :, 2)), 2)
  call solve_again("N", whole(:, :, 4), 4)
  call GETRF(n, n, a(:, :, 4), first, first, da, pivots(:, 4), info)
  call show()
  if (any(a(:, :, 4) /= whole(down, across, 4))) error stop "a refusal has changed A"
  call blacs_exit(0)
contains
  subroutine solve_again(trans, matrix, k)
    character, intent(in) :: trans
    T(8), intent(in) :: matrix(:, :)
    integer, intent(in) :: k
    b = matmul(matrix(down, first:), x(first:))
    call GETRS(trans, n, 1, a(:, :, k), first, first, da, pivots(:, k), b, first, 1, db, info)
    call show()
  end subroutine

  subroutine show()
    integer :: others(2)
    others = [count(.not. abs(b - x(down)) < 1d-9 .and. down >= first), count(b == b .and. down >= first)]
    if (col > 0) others = 0
    call igsum2d(grid, "A", " ", 2, 1, others, 2, 0, 0)
    if (rank == 0) print "(i0, 1x, a)", info, merge("x", merge("?", "-", others(2) == 0), others(1) == 0)
  end subroutine
end program

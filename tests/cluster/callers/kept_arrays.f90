! Calls PDGESV for so many matrices of an order, on a grid with so many rows, and keeps them all. Every other
! one has a negative determinant. It prints INFO, whether x is right, and that sign as counted in two ways.
! A fourth argument is their first row and column. ScaLAPACK itself needs that to begin a block.
program kept_arrays
  implicit none
  integer :: first = 2
  integer :: sizes(3), n, m, rank, ranks, grid, rows, cols, row, col, da(9), db(9), info, i, j, k, flips(2)
  integer, allocatable :: pivots(:), down(:), across(:)
  integer, external :: numroc, indxl2g
  real(8), allocatable :: a(:, :, :), b(:), whole(:, :)
  character(9) :: word

  do i = 1, 3
    call get_command_argument(i, word)
    read (word, *) sizes(i)
  end do
  call get_command_argument(4, word)
  if (word /= "") read (word, *) first
  n = sizes(2)
  m = n + first - 1
  call blacs_pinfo(rank, ranks)
  call blacs_get(-1, 0, grid)
  call blacs_gridinit(grid, "R", sizes(3), ranks/sizes(3))
  call blacs_gridinfo(grid, rows, cols, row, col)
  down = [(indxl2g(i, 2, row, 0, rows), i=1, numroc(m, 2, row, 0, rows))]
  across = [(indxl2g(i, 2, col, 0, cols), i=1, numroc(m, 2, col, 0, cols))]
  call descinit(da, m, m, 2, 2, 0, 0, grid, size(down), info)
  call descinit(db, m, 1, 2, 2, 0, 0, grid, size(down), info)
  allocate (a(size(down), size(across), sizes(1)), pivots(m + 2))
  do k = 1, sizes(1)
    whole = reshape([((sin(1d0*i*j + k + j) + merge(n, 0, i == j), i=1, m), j=1, m)], [m, m])
    whole(m, :) = whole(m, :)*(-1)**k
    a(:, :, k) = whole(down, across)
    b = sum(whole(down, first:), 2)
    call pdgesv(n, 1, a(:, :, k), first, first, da, pivots, b, first, 1, db, info)
    if (k == sizes(1)) then
      b = sum(whole(down, first:), 2)
      call pdgetrs("N", n, 1, a(:, :, k), first, first, da, pivots, b, first, 1, db, info)
    end if
    flips = 0
    do i = 1, size(down)
      j = findloc(across, down(i), 1)
      if (j == 0 .or. down(i) < first) cycle
      where ([a(i, j, k) < 0, .not. a(i, j, k) > 0] .neqv. pivots(i) /= down(i)) flips = flips + 1
    end do
    call igsum2d(grid, "A", " ", 2, 1, flips, 2, 0, 0)
    if (rank == 0) print "(i0, l2, 2(1x, i0))", info, all(abs(b - 1) < 1d-9 .or. down < first), (-1)**flips
  end do
  call blacs_exit(0)
end program

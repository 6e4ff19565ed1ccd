! Calls LAPACK as programs do, with FARSOLVE_FROM_N=20, and stops at the first outcome that is wrong.
! T is the numbers' type, K their kind, and the routines' names are those for it. Integers may have either size.
program lapack
  use, intrinsic :: iso_fortran_env, only: int32
  implicit none
  integer, parameter :: n = 41, lda = n + 2, ldb = n + 5
  T(K) :: whole(n, n), a(lda, n), copy(n, n), b(ldb, 2), x(n, 2), work(4*n)
  real(K) :: more(2*n)
  integer :: pivots(n + 1), info, i, j

  whole = reshape([((cmplx(sin(i*i*j + 3.*j), cos(i*j*j + 0.), K) + merge(9, 0, i == j), i=1, n), j=1, n)], [n, n])
  x = reshape([(cmplx(i, -1, K)/n, i=1, 2*n)], [n, 2])
  a = 7
  b = 7
  pivots = -1
  info = -1

  a(:n, :) = whole
  b(:n, :) = matmul(whole, x)
  call GESV(n, 2, a, lda, pivots, b, ldb, info)
  call expect_x("gesv")
  call expect(all(a(n + 1:, :) == 7) .and. all(pivots == [(1, i=1, n), -1]), "what lies beside A and the pivots")
  copy = a(:n, :)

  a(:n, :) = 2*whole
  call GETRF(n, n, a, lda, pivots, info)
  call solve("No transpose", a, lda, 2*whole)
  call solve("t", copy, n, transpose(whole))
  b(:n, :) = matmul(conjg(transpose(cmplx(whole, kind=K))), x)
  call GETRS("c", n, 2, copy, n, pivots, b, ldb, info)
  call expect_x("conjugate")
  call GETRS("N", n, 0, copy, n, pivots, b, ldb, info)
  call expect_x("no loads")
  call GECON("1", n, copy, n, maxval(sum(abs(whole), 1)), more(1), work, more(2), info)
  call expect(info == 0 .and. more(1) > 1e-3 .and. more(1) < 1, "gecon")

  call GETRS("X", n, 2, copy, n, pivots, b, ldb, info)
  call expect(info == -1, "a bad TRANS")
  call GETRS("N", n, 2, copy, n, pivots, b, n - 1, info)
  call expect(info == -8, "a bad LDB")
  call GETRF(n, n, whole, n - 1, pivots, info)
  call expect(info == -4, "a bad LDA")
  call GETRI(5, copy, n, pivots, work, size(work), info)
  call expect(info == -2, "getri of a part")
  call GETRS("N", 5, 2, copy, n, pivots, b, ldb, info)
  call expect(info == -4 .and. is_nan(b(5, 2)) .and. .not. is_nan(b(6, 2)), "a part")
  copy(n, 7) = 1
  call GETRS("N", n, 2, copy, n, pivots, b, ldb, info)
  call expect(info == -4 .and. is_nan(b(n, 2)) .and. is_nan(copy(n, n)), "a change")

  copy = whole
  b(:n, :) = x
  b(:19, :) = matmul(whole(:19, :19), x(:19, :))
  call GETRF(19, 19, copy, n, pivots, info)
  call GETRS("N", 19, 2, copy, n, pivots, b, ldb, info)
  call expect_x("a small order")
  call GETRF(n, n - 1, whole, n, pivots, info)
  call expect(info == 0 .and. .not. (is_nan(whole(1, 1)) .or. is_nan(copy(1, 1))), "LAPACK's own factors")

  a(:n, :) = 1
  call GESV(n, 2, a, lda, pivots, b, ldb, info)
  call expect(info == -2000 .and. is_nan(b(1, 1)), "a singular matrix")
  b = 7
  call GETRS("N", n, 2, a, lda, pivots, b, ldb, info)
  call expect(info == -4 .and. is_nan(b(1, 1)), "a solve after that")
  print "(a)", "all is well"

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop what
    info = -99
  end subroutine

  subroutine expect_x(what)
    character(*), intent(in) :: what
    call expect(info == 0 .and. maxval(abs(b(:n, :) - x)) < 1000*epsilon(more) .and. all(b(n + 1:, :) == 7), what)
  end subroutine

  subroutine solve(trans, lu, ld, matrix)
    character(*), intent(in) :: trans
    integer, intent(in) :: ld
    T(K), intent(in) :: lu(ld, n), matrix(n, n)
    b(:n, :) = matmul(matrix, x)
    call GETRS(trans, n, 2, lu, ld, pivots, b, ldb, info)
    call expect_x(trans)
  end subroutine

  ! By its bits, since a comparison would trap.
  logical function is_nan(number)
    T(K), intent(in) :: number
    integer(int32), allocatable :: words(:)
    words = transfer(number, [0_int32])
    is_nan = ibits(words(size(words)), 23, 8) == 255
  end function

end program

! LAPACK's own would stop the program.
subroutine xerbla(name, position)
  character(*) :: name
  integer :: position
end subroutine

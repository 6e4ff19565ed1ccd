! The three procedures that farsolve calls, as collocation.h explains them. Elements count from 0, as indices do, and
! the last is the gauge.
module collocation
  use, intrinsic :: iso_c_binding
  use farsolve_model
  use integrals
  implicit none

  integer, parameter :: of_unknowns(0:1) = [traction, minus_displacement], of_given(0:1) = of_unknowns(1:0:-1)
  integer, parameter :: header = 8

  type, bind(c) :: facet
    real(c_double) :: q(3, 4), supported, given(3)
  end type

  type element
    real(dp) :: centre(3) = 0, normal(3) = 0, area = 0, reach = tiny(1.0_dp)
  end type

  integer :: gauge
  type(facet), pointer :: facets(:)
  type(element), allocatable :: elements(:)
  integer, allocatable :: supported(:), every(:), loaded(:)
  real(dp), allocatable :: others(:, :, :, :)
  logical, allocatable :: knows_others(:)
  real(dp), allocatable, target :: places(:, :)

contains

  ! The integral over each target, for a force at its source. It has the kind kinds(whether the target is supported).
  recursive subroutine integrate(kinds, m, sources, targets, t)
    integer, intent(in) :: kinds(0:1), m, sources(m), targets(m)
    real(dp), intent(out) :: t(run, parts, 3, 3)
    real(dp) :: of_the_rest(run, parts, 3, 3), distance(run), reach(run)
    type(points), save :: p
    integer :: kind(run), k
    p%count = m
    do k = 1, m
      associate (e => elements(targets(k)))
        p%r(k, :) = e%centre - elements(sources(k))%centre
        p%normal(k, :) = e%normal; p%weight(k) = e%area; reach(k) = e%reach
      end associate
      kind(k) = kinds(supported(targets(k)))
    end do
    call evaluate(kind(1), p, t, distance)
    if (count(kind(:m) /= kind(1)) > 0) then
      call evaluate(sum(kinds) - kind(1), p, of_the_rest, distance)
      do k = 1, m
        if (kind(k) /= kind(1)) t(k, :, :, :) = of_the_rest(k, :, :, :)
      end do
    end if
    do k = 1, merge(m, 0, count(distance(:m) < reach(:m)) > 0)
      if (distance(k) < reach(k)) t(k, :, :, :) = near(kind(k), sources(k), targets(k))
    end do
  end subroutine

  recursive function near(kind, source, e) result(t)
    integer, intent(in) :: kind, source, e
    real(dp) :: t(parts, 3, 3)
    t = 0
    if (source == e .and. kind == traction_at_rest) return
    t = over_e(kind)
    if (source /= e .or. kind /= traction) return
    if (.not. knows_others(e)) others(:, :, :, e) = sum_over([traction_at_rest, traction_at_rest], e, every, .false.)
    knows_others(e) = .true.
    t = (t - over_e(traction_at_rest)) - others(:, :, :, e)
  contains
    function over_e(of_kind)
      integer, intent(in) :: of_kind
      real(dp) :: over_e(parts, 3, 3)
      over_e = 0
      if (e /= gauge) over_e = integral(of_kind, elements(source)%centre, facets(e)%q, elements(e)%normal, source == e)
    end function
  end function

  recursive function sum_over(kinds, source, targets, times_given) result(total)
    integer, intent(in) :: kinds(0:1), source
    integer, intent(in), contiguous :: targets(:)
    logical, intent(in) :: times_given
    real(dp) :: total(parts, 3, 3), t(run, parts, 3, 3), sums(run, parts, 3, 3)
    integer :: sources(run), first, m, k, j
    sources = source; sums = 0
    do first = 1, size(targets), run
      m = min(run, size(targets) - first + 1)
      call integrate(kinds, m, sources, targets(first:), t)
      do concurrent(k=1:merge(m, 0, times_given), j=1:3)
        t(k, :, j, :) = t(k, :, j, :)*facets(targets(first + k - 1))%given(j)
      end do
      sums(:m, :, :, :) = sums(:m, :, :, :) + t(:m, :, :, :)
    end do
    total = sum(sums, 1)
  end function

  subroutine farsolve_model_fill(model, rows, row_count, cols, col_count, out) bind(c)
    type(farsolve_model_t), intent(in) :: model
    integer(c_int64_t), value :: row_count, col_count
    integer(c_int64_t), intent(in) :: rows(row_count), cols(col_count)
    real(c_double), intent(out) :: out(parts, col_count, row_count)
    real(dp) :: t(run, parts, 3, 3)
    integer :: sources(run), targets(run), slot(3*run), axis(3*run), left, width, m, e, r, j
    left = 0
    do while (left < col_count)
      m = 0; e = -1
      do width = 0, min(3*run, int(col_count) - left) - 1
        if (cols(left + width + 1)/3 /= e) then
          if (m == run) exit
          e = int(cols(left + width + 1)/3); m = m + 1; targets(m) = e
        end if
        slot(width + 1) = m; axis(width + 1) = int(cols(left + width + 1)) - 3*e + 1
      end do
      sources = -1
      do r = 1, int(row_count)
        if (rows(r)/3 /= sources(1)) then
          sources = int(rows(r)/3)
          call integrate(of_unknowns, m, sources, targets, t)
        end if
        do j = 1, width
          out(:, left + j, r) = t(slot(j), :, axis(j), rows(r) - 3*sources(1) + 1)
        end do
      end do
      left = left + width
    end do
  end subroutine

  subroutine farsolve_model_rhs(model, rows, row_count, out) bind(c)
    type(farsolve_model_t), intent(in) :: model
    integer(c_int64_t), value :: row_count
    integer(c_int64_t), intent(in) :: rows(row_count)
    real(c_double), intent(out) :: out(parts, row_count)
    real(dp) :: total(parts, 3, 3)
    integer :: e, r
    e = -1
    do r = 1, int(row_count)
      if (rows(r)/3 /= e) total = sum_over(of_given, int(rows(r)/3), loaded, .true.)
      e = int(rows(r)/3)
      out(:, r) = -sum(total(:, :, rows(r) - 3*e + 1), 2)
    end do
  end subroutine

  type(element) function element_of(q)
    real(dp), intent(in) :: q(3, 4)
    real(dp) :: along(3, 2), across(3), first, second
    along = sides(q, 0.5_dp, 0.5_dp)
    across = cross(along(:, 1), along(:, 2))
    first = norm(cross(q(:, 2) - q(:, 1), q(:, 3) - q(:, 1)))
    second = norm(cross(q(:, 3) - q(:, 1), q(:, 4) - q(:, 1)))
    element_of = element((1/(3*(first + second)))*(first*sum(q(:, 1:3), 2) + second*sum(q(:, [1, 3, 4]), 2)), &
                         across/norm(across), norm(across), 6*diameter(q))
  end function

  integer(c_int) function farsolve_model_open(data, bytes, parameter, model) bind(c) result(status)
    type(c_ptr), value :: data
    integer(c_size_t), value :: bytes
    real(c_double), value :: parameter
    type(farsolve_model_t), intent(inout) :: model
    real(dp), pointer :: numbers(:)
    integer :: e
    status = 1
    call c_f_pointer(data, numbers, [bytes/8])
    if (size(numbers) > header) model%n = int(min(numbers(1), 1e9_dp))
    gauge = int(model%n/3)
    if (gauge < 1 .or. bytes /= 8*header + gauge*int(storage_size(facets)/8, c_size_t)) then
      print *, "the data is not a mesh, as `farsolve example dam N DIR --model` writes it"
      return
    end if
    call prepare_material(numbers(2), numbers(3), numbers(4), numbers(5))
    if (.not. prepare(parameter)) return

    call c_f_pointer(c_loc(numbers(header + 1)), facets, [gauge])
    facets(0:) => facets
    allocate (elements(0:gauge), supported(0:gauge), others(parts, 3, 3, 0:gauge), knows_others(0:gauge))
    every = [(e, e=0, gauge - 1)]
    elements(:) = [(element_of(facets(e)%q), e=0, gauge - 1), element(numbers(6:8))]
    supported(:) = [merge(1, 0, facets%supported > 0), 0]
    loaded = pack(every, [(norm(facets(e)%given) > 0, e=0, gauge - 1)])
    knows_others = .false.
    places = reshape([(elements(e/3)%centre, e=0, int(model%n) - 1)], [3, int(model%n)])
    model%points = c_loc(places)
    model%type = merge(FARSOLVE_COMPLEX, FARSOLVE_REAL, parts == 2)
    status = 0
  end function
end module

! The kernel for a run of points, and its integrals over a quadrilateral q(:, 1:4).
module integrals
  use kernel
  implicit none

  integer, parameter :: traction = 1, minus_displacement = 2, traction_at_rest = 3
  real(dp), parameter, private :: gauss_at(3, 2:3) = reshape([0.21132486540518713_dp, 0.7886751345948129_dp, 0.0_dp, &
                                                              0.1127016653792583_dp, 0.5_dp, 0.8872983346207417_dp], [3, 2])
  real(dp), parameter, private :: gauss_weight(3, 2:3) = reshape([9, 9, 0, 5, 8, 5]/18.0_dp, [3, 2])

  ! Points of the surface, each as seen from its force.
  type points
    integer :: count = 0
    real(dp) :: r(run, 3), normal(run, 3), weight(run)
  end type

  ! The integral that is under way.
  type(points), private :: waiting
  integer, private :: its_kind
  real(dp), private :: its_normal(3), so_far(parts, 3, 3)

contains

  ! t(k, :, j, i) is entry (i, j) for the k-th point, times its weight.
  subroutine evaluate(kind, p, t, distance)
    integer, intent(in) :: kind
    type(points), intent(in) :: p
    real(dp), intent(out) :: t(run, parts, 3, 3), distance(run)
    real(dp) :: f(run, 5, parts), inverse(run), e(3), n(3), v(3), scale, slope
    integer :: m, k, i, part
    m = p%count
    distance(:m) = sqrt(p%r(:m, 1)**2 + p%r(:m, 2)**2 + p%r(:m, 3)**2)
    inverse(:m) = 1/distance(:m)
    if (kind == traction_at_rest) then
      call radial_at_rest(f)
      f(:, :, 2:) = 0
    else
      call radial(m, distance, f)
    end if
    do part = 1, parts
      do k = 1, merge(m, 0, kind == minus_displacement)
        e = p%r(k, :)*inverse(k)
        scale = p%weight(k)*(0.25_dp/pi)*inverse(k)
        do i = 1, 3
          t(k, part, :, i) = (scale*f(k, chi, part)*e(i))*e
          t(k, part, i, i) = t(k, part, i, i) - scale*f(k, psi, part)
        end do
      end do
      do k = 1, merge(0, m, kind == minus_displacement)
        e = p%r(k, :)*inverse(k)
        n = p%normal(k, :)*(p%weight(k)*(0.25_dp/pi)*inverse(k)**2)
        slope = e(1)*n(1) + e(2)*n(2) + e(3)*n(3)
        v = (slope*f(k, b, part))*e + f(k, c, part)*n
        do i = 1, 3
          t(k, part, :, i) = e(i)*v + (f(k, a, part)*n(i))*e
          t(k, part, i, i) = t(k, part, i, i) + slope*f(k, a, part)
        end do
      end do
    end do
  end subroutine

  pure function cross(u, v)
    real(dp), intent(in) :: u(3), v(3)
    real(dp) :: cross(3)
    cross = [u(2)*v(3) - u(3)*v(2), u(3)*v(1) - u(1)*v(3), u(1)*v(2) - u(2)*v(1)]
  end function

  pure real(dp) function norm(v)
    real(dp), intent(in) :: v(3)
    norm = sqrt(v(1)**2 + v(2)**2 + v(3)**2)
  end function

  pure function at(q, s, t)
    real(dp), intent(in) :: q(3, 4), s, t
    real(dp) :: at(3)
    at = (1 - t)*((1 - s)*q(:, 1) + s*q(:, 2)) + t*((1 - s)*q(:, 4) + s*q(:, 3))
  end function

  ! Its derivatives by s and by t.
  pure function sides(q, s, t)
    real(dp), intent(in) :: q(3, 4), s, t
    real(dp) :: sides(3, 2)
    sides(:, 1) = at(q, 1.0_dp, t) - at(q, 0.0_dp, t)
    sides(:, 2) = at(q, s, 1.0_dp) - at(q, s, 0.0_dp)
  end function

  pure real(dp) function diameter(q)
    real(dp), intent(in) :: q(3, 4)
    diameter = max(norm(q(:, 3) - q(:, 1)), norm(q(:, 4) - q(:, 2)))
  end function

  subroutine sum_waiting()
    real(dp) :: t(run, parts, 3, 3), distance(run)
    call evaluate(its_kind, waiting, t, distance)
    so_far = so_far + sum(t(:waiting%count, :, :, :), 1)
    waiting%count = 0
  end subroutine

  subroutine add_point(r, weight)
    real(dp), intent(in) :: r(3), weight
    if (waiting%count == run) call sum_waiting()
    waiting%count = waiting%count + 1
    waiting%r(waiting%count, :) = r
    waiting%normal(waiting%count, :) = its_normal
    waiting%weight(waiting%count) = weight
  end subroutine

  ! Halves the element until each piece is far enough for a rule.
  recursive subroutine add_pieces(source, q)
    real(dp), intent(in) :: source(3), q(3, 4)
    real(dp) :: diameters, along(3, 2), s(2), t(2), piece(3, 4)
    integer :: order, i, j
    diameters = norm(at(q, 0.5_dp, 0.5_dp) - source)/diameter(q)
    order = merge(2, merge(3, 0, diameters >= 1.2_dp), diameters >= 3)
    do i = 1, order
      do j = 1, order
        along = sides(q, gauss_at(i, order), gauss_at(j, order))
        call add_point(at(q, gauss_at(i, order), gauss_at(j, order)) - source, &
                       gauss_weight(i, order)*gauss_weight(j, order)*norm(cross(along(:, 1), along(:, 2))))
      end do
    end do
    if (order > 0) return
    along = sides(q, 0.5_dp, 0.5_dp)
    do i = 0, 1
      s = merge([i, i + 1], [0, 2], norm(along(:, 1)) > norm(along(:, 2)))/2.0_dp
      t = merge([0, 2], [i, i + 1], norm(along(:, 1)) > norm(along(:, 2)))/2.0_dp
      piece = reshape([at(q, s(1), t(1)), at(q, s(2), t(1)), at(q, s(2), t(2)), at(q, s(1), t(2))], [3, 4])
      call add_pieces(source, piece)
    end do
  end subroutine

  ! The triangle between the force and a piece of an edge. Its Jacobian cancels a kernel's 1/r.
  recursive subroutine add_wedge(from, to)
    real(dp), intent(in) :: from(3), to(3)
    integer :: i, j
    if (norm(0.5_dp*(from + to)) < 3*norm(to - from)) then
      call add_wedge(from, 0.5_dp*(from + to))
      call add_wedge(0.5_dp*(from + to), to)
      return
    end if
    do i = 1, 3
      do j = 1, 3
        call add_point(gauss_at(j, 3)*(from + gauss_at(i, 3)*(to - from)), &
                       gauss_weight(i, 3)*gauss_weight(j, 3)*gauss_at(j, 3)*norm(cross(from, to - from)))
      end do
    end do
  end subroutine

  function integral(kind, source, q, normal, is_inside)
    integer, intent(in) :: kind
    real(dp), intent(in) :: source(3), q(3, 4), normal(3)
    logical, intent(in) :: is_inside
    real(dp) :: integral(parts, 3, 3)
    integer :: edge
    its_kind = kind; its_normal = normal; so_far = 0
    if (.not. is_inside) call add_pieces(source, q)
    do edge = 1, merge(4, 0, is_inside)
      call add_wedge(q(:, edge) - source, q(:, mod(edge, 4) + 1) - source)
    end do
    call sum_waiting()
    integral = so_far
  end function
end module

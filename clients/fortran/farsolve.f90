! farsolve for Fortran 2018. farsolve.h says what each procedure does; these are the differences:
!
! - Rows and columns count from 1, except in messages, which say so.
! - Blocks, b and x are real(c_double) or complex(c_double_complex) arrays of rank 1 or 2, and may be sections
!   such as a(1:m, 1:k). An array of rank 1 is a column; a row is a(i:i, :).
! - The last argument, `info`, is optional. Without it, a failure prints its sentence and stops the program.
module farsolve
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version, error_unit
  implicit none
  private
  public :: farsolve_open_model, farsolve_commit_model, farsolve_lu_factor, farsolve_factor, farsolve_lu_solve
  public :: farsolve_open, farsolve_open_on, farsolve_attach, farsolve_close, farsolve_put, farsolve_put_cyclic, &
            farsolve_fill_real, farsolve_fill_complex, farsolve_flush, farsolve_set, farsolve_set_scales, &
            farsolve_commit, farsolve_wait, farsolve_result, farsolve_get, farsolve_cancel, farsolve_delete, &
            farsolve_solve, farsolve_patch_rows, farsolve_patch_cols, farsolve_message

  integer, parameter, public :: FARSOLVE_OK = 0, FARSOLVE_FAILED = 1, FARSOLVE_INVALID = 2, &
                                FARSOLVE_UNAVAILABLE = 3, FARSOLVE_CONFLICT = 4, FARSOLVE_NOT_FOUND = 5, &
                                FARSOLVE_INCOMPLETE = 6, FARSOLVE_SINGULAR = 7
  integer, parameter, public :: FARSOLVE_REAL = 1, FARSOLVE_COMPLEX = 2
  integer(c_int), parameter :: COL_MAJOR = 102, MISCOMPILED = -1
  integer, parameter :: long = c_int64_t

  type, public :: farsolve_job
    integer(long) :: handle = 0
  end type

  type, bind(c) :: array
    type(c_ptr) :: data = c_null_ptr
    integer(long) :: rows = 0, cols = 1, row_stride = 1, col_stride = 1
    integer(c_int) :: type = 0
  end type

  ! They set every entry of `block`, whose first is A(first_row, first_col).
  abstract interface
    subroutine real_callback(first_row, first_col, block)
      import
      integer, intent(in) :: first_row, first_col
      real(c_double), intent(out) :: block(:, :)
    end subroutine
    subroutine complex_callback(first_row, first_col, block)
      import
      integer, intent(in) :: first_row, first_col
      complex(c_double_complex), intent(out) :: block(:, :)
    end subroutine
  end interface

  ! memcpy, called so that it gets the compiler's own descriptor and not C's.
  abstract interface
    type(c_ptr) function descriptor_copier(words, a, bytes)
      import
      integer(c_intptr_t), intent(out) :: words(*)
      type(*), intent(in) :: a(..)
      integer(c_size_t), value :: bytes
    end function
  end interface

  interface farsolve_put
    module procedure put_real, put_complex
  end interface
  interface farsolve_put_cyclic
    module procedure put_cyclic_real, put_cyclic_complex
  end interface
  interface farsolve_patch_rows
    module procedure patch_rows_real, patch_rows_complex
  end interface
  interface farsolve_patch_cols
    module procedure patch_cols_real, patch_cols_complex
  end interface
  interface farsolve_commit
    module procedure commit_real, commit_complex
  end interface
  interface farsolve_solve
    module procedure solve_real, solve_complex
  end interface
  interface farsolve_lu_factor
    module procedure lu_factor_real, lu_factor_complex
  end interface
  interface farsolve_lu_solve
    module procedure lu_solve_real, lu_solve_complex
  end interface
  interface farsolve_result
    module procedure result_real, result_complex
  end interface
  interface array_of
    module procedure array_of_real, array_of_complex
  end interface

  interface
    integer(c_int) function c_close(job) bind(c, name="farsolve_close")
      import
      integer(long), value :: job
    end function
    integer(c_int) function c_flush(job) bind(c, name="farsolve_flush")
      import
      integer(long), value :: job
    end function
    integer(c_int) function c_cancel(job) bind(c, name="farsolve_cancel")
      import
      integer(long), value :: job
    end function
    integer(c_int) function c_delete(job) bind(c, name="farsolve_delete")
      import
      integer(long), value :: job
    end function
    integer(c_int) function c_commit(job, b) bind(c, name="farsolve_commit")
      import
      integer(long), value :: job
      type(array), value :: b
    end function
    integer(c_int) function c_solve(job, a, b, x) bind(c, name="farsolve_solve")
      import
      integer(long), value :: job
      type(array), value :: a, b, x
    end function
    integer(c_int) function c_result(job, x) bind(c, name="farsolve_result")
      import
      integer(long), value :: job
      type(array), value :: x
    end function
    integer(c_int) function c_open(id, n, type, job) bind(c, name="farsolve_open")
      import
      character(c_char), intent(in) :: id(*)
      integer(long), value :: n
      integer(c_int), value :: type
      integer(long), intent(out) :: job
    end function
    integer(c_int) function c_open_on(id, matrix_of, job) bind(c, name="farsolve_open_on")
      import
      character(c_char), intent(in) :: id(*), matrix_of(*)
      integer(long), intent(out) :: job
    end function
    integer(c_int) function c_open_model(id, program, data, parameter, job) bind(c, name="farsolve_open_model")
      import
      character(c_char), intent(in) :: id(*), program(*), data(*)
      real(c_double), value :: parameter
      integer(long), intent(out) :: job
    end function
    integer(c_int) function c_commit_model(job) bind(c, name="farsolve_commit_model")
      import
      integer(long), value :: job
    end function
    integer(c_int) function c_attach(id, job) bind(c, name="farsolve_attach")
      import
      character(c_char), intent(in) :: id(*)
      integer(long), intent(out) :: job
    end function
    integer(c_int) function c_put(job, first_row, first_col, block) bind(c, name="farsolve_put")
      import
      integer(long), value :: job, first_row, first_col
      type(array), value :: block
    end function
    integer(c_int) function c_put_cyclic(job, first_row, first_col, tile_rows, tile_cols, grid_rows, grid_cols, &
                                         local) bind(c, name="farsolve_put_cyclic")
      import
      integer(long), value :: job, first_row, first_col, tile_rows, tile_cols, grid_rows, grid_cols
      type(array), value :: local
    end function
    integer(c_int) function c_fill(job, first_row, first_col, rows, cols, order, callback, context) &
      bind(c, name="farsolve_fill")
      import
      integer(long), value :: job, first_row, first_col, rows, cols
      integer(c_int), value :: order
      type(c_funptr), value :: callback, context
    end function
    integer(c_int) function c_set(job, option, value) bind(c, name="farsolve_set")
      import
      integer(long), value :: job
      character(c_char), intent(in) :: option(*), value(*)
    end function
    integer(c_int) function c_patch_rows(job, indices, count, rows) bind(c, name="farsolve_patch_rows")
      import
      integer(long), value :: job, count
      integer(long), intent(in) :: indices(*)
      type(array), value :: rows
    end function
    integer(c_int) function c_patch_cols(job, indices, count, cols) bind(c, name="farsolve_patch_cols")
      import
      integer(long), value :: job, count
      integer(long), intent(in) :: indices(*)
      type(array), value :: cols
    end function
    integer(c_int) function c_set_scales(job, scales) bind(c, name="farsolve_set_scales")
      import
      integer(long), value :: job
      type(array), value :: scales
    end function
    integer(c_int) function c_wait(job, seconds) bind(c, name="farsolve_wait")
      import
      integer(long), value :: job
      real(c_double), value :: seconds
    end function
    integer(c_int) function c_get(job, field, text, capacity) bind(c, name="farsolve_get")
      import
      integer(long), value :: job
      character(c_char), intent(in) :: field(*)
      character(c_char), intent(out) :: text(*)
      integer(c_size_t), value :: capacity
    end function
    type(c_ptr) function c_message() bind(c, name="farsolve_message")
      import
    end function
    type(c_ptr) function memcpy(to, from, bytes) bind(c)
      import
      type(c_ptr), value :: to, from
      integer(c_size_t), value :: bytes
    end function
    integer(c_size_t) function strlen(text) bind(c)
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  include "farsolve_lu.inc"

  function farsolve_message() result(sentence)
    character(:), allocatable :: sentence
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(c_message(), letters, [strlen(c_message())])
    allocate (character(size(letters)) :: sentence)
    if (size(letters) > 0) sentence = transfer(letters, sentence)
  end function

  subroutine report(code, info)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: info
    if (present(info)) then
      info = code
    else if (code /= FARSOLVE_OK) then
      write (error_unit, "(2a)") "farsolve: ", farsolve_message()
      stop code, quiet=.true.
    end if
  end subroutine

  ! A blank id is made up.
  subroutine farsolve_open(job, id, n, type, info)
    type(farsolve_job), intent(out) :: job
    character(*), intent(in) :: id
    integer, intent(in) :: n, type
    integer, intent(out), optional :: info
    call report(c_open(trim(id)//c_null_char, int(n, long), int(type, c_int), job%handle), info)
  end subroutine

  subroutine farsolve_open_on(job, id, matrix_of, info)
    type(farsolve_job), intent(out) :: job
    character(*), intent(in) :: id, matrix_of
    integer, intent(out), optional :: info
    call report(c_open_on(trim(id)//c_null_char, trim(matrix_of)//c_null_char, job%handle), info)
  end subroutine

  subroutine farsolve_open_model(job, id, program, data, parameter, info)
    type(farsolve_job), intent(out) :: job
    character(*), intent(in) :: id, program, data
    real(c_double), intent(in) :: parameter
    integer, intent(out), optional :: info
    call report(c_open_model(trim(id)//c_null_char, trim(program)//c_null_char, trim(data)//c_null_char, parameter, &
                             job%handle), info)
  end subroutine

  subroutine farsolve_commit_model(job, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(out), optional :: info
    call report(c_commit_model(job%handle), info)
  end subroutine

  subroutine farsolve_attach(job, id, info)
    type(farsolve_job), intent(out) :: job
    character(*), intent(in) :: id
    integer, intent(out), optional :: info
    call report(c_attach(trim(id)//c_null_char, job%handle), info)
  end subroutine

  subroutine farsolve_close(job, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(out), optional :: info
    call report(c_close(job%handle), info)
  end subroutine

  subroutine put_real(job, first_row, first_col, block, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: first_row, first_col
    real(c_double), intent(in), target :: block(..)
    integer, intent(out), optional :: info
    call report(c_put(job%handle, first_row - 1_long, first_col - 1_long, array_of(block)), info)
  end subroutine

  subroutine put_complex(job, first_row, first_col, block, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: first_row, first_col
    complex(c_double_complex), intent(in), target :: block(..)
    integer, intent(out), optional :: info
    call report(c_put(job%handle, first_row - 1_long, first_col - 1_long, array_of(block)), info)
  end subroutine

  ! In ScaLAPACK's terms: first_row = MYROW*MB + 1, first_col = MYCOL*NB + 1, tile = [MB, NB] and
  ! grid = [NPROW, NPCOL].
  subroutine put_cyclic_real(job, first_row, first_col, tile, grid, local, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: first_row, first_col, tile(2), grid(2)
    real(c_double), intent(in), target :: local(..)
    integer, intent(out), optional :: info
    call report(put_cyclic(job, first_row, first_col, int(tile, long), int(grid, long), array_of(local)), info)
  end subroutine

  subroutine put_cyclic_complex(job, first_row, first_col, tile, grid, local, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: first_row, first_col, tile(2), grid(2)
    complex(c_double_complex), intent(in), target :: local(..)
    integer, intent(out), optional :: info
    call report(put_cyclic(job, first_row, first_col, int(tile, long), int(grid, long), array_of(local)), info)
  end subroutine

  integer(c_int) function put_cyclic(job, first_row, first_col, tile, grid, local)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: first_row, first_col
    integer(long), intent(in) :: tile(2), grid(2)
    type(array), intent(in) :: local
    put_cyclic = c_put_cyclic(job%handle, first_row - 1_long, first_col - 1_long, tile(1), tile(2), grid(1), &
                              grid(2), local)
  end function

  subroutine farsolve_fill_real(job, first_row, first_col, rows, cols, callback, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: first_row, first_col, rows, cols
    procedure(real_callback) :: callback
    integer, intent(out), optional :: info
    call report(c_fill(job%handle, first_row - 1_long, first_col - 1_long, int(rows, long), int(cols, long), &
                       COL_MAJOR, c_funloc(ask_for_real), c_funloc(callback)), info)
  end subroutine

  subroutine farsolve_fill_complex(job, first_row, first_col, rows, cols, callback, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: first_row, first_col, rows, cols
    procedure(complex_callback) :: callback
    integer, intent(out), optional :: info
    call report(c_fill(job%handle, first_row - 1_long, first_col - 1_long, int(rows, long), int(cols, long), &
                       COL_MAJOR, c_funloc(ask_for_complex), c_funloc(callback)), info)
  end subroutine

  ! The context of these two is the caller's procedure.
  integer(c_int) function ask_for_real(context, first_row, first_col, block) bind(c, name="") result(code)
    type(c_funptr), value :: context
    integer(long), value :: first_row, first_col
    type(array), value :: block
    procedure(real_callback), pointer :: callback
    real(c_double), pointer :: entries(:, :)
    code = merge(FARSOLVE_OK, FARSOLVE_INVALID, block%type == FARSOLVE_REAL)
    call c_f_procpointer(context, callback)
    call c_f_pointer(block%data, entries, [block%rows, block%cols])
    if (code == FARSOLVE_OK) call callback(int(first_row + 1), int(first_col + 1), entries)
  end function

  integer(c_int) function ask_for_complex(context, first_row, first_col, block) bind(c, name="") result(code)
    type(c_funptr), value :: context
    integer(long), value :: first_row, first_col
    type(array), value :: block
    procedure(complex_callback), pointer :: callback
    complex(c_double_complex), pointer :: entries(:, :)
    code = merge(FARSOLVE_OK, FARSOLVE_INVALID, block%type == FARSOLVE_COMPLEX)
    call c_f_procpointer(context, callback)
    call c_f_pointer(block%data, entries, [block%rows, block%cols])
    if (code == FARSOLVE_OK) call callback(int(first_row + 1), int(first_col + 1), entries)
  end function

  subroutine farsolve_flush(job, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(out), optional :: info
    call report(c_flush(job%handle), info)
  end subroutine

  subroutine farsolve_set(job, option, value, info)
    type(farsolve_job), intent(in) :: job
    character(*), intent(in) :: option, value
    integer, intent(out), optional :: info
    call report(c_set(job%handle, trim(option)//c_null_char, trim(value)//c_null_char), info)
  end subroutine

  subroutine patch_rows_real(job, indices, rows, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: indices(:)
    real(c_double), intent(in), target :: rows(..)
    integer, intent(out), optional :: info
    call report(c_patch_rows(job%handle, indices - 1_long, size(indices, kind=long), array_of(rows)), info)
  end subroutine

  subroutine patch_rows_complex(job, indices, rows, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: indices(:)
    complex(c_double_complex), intent(in), target :: rows(..)
    integer, intent(out), optional :: info
    call report(c_patch_rows(job%handle, indices - 1_long, size(indices, kind=long), array_of(rows)), info)
  end subroutine

  subroutine patch_cols_real(job, indices, cols, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: indices(:)
    real(c_double), intent(in), target :: cols(..)
    integer, intent(out), optional :: info
    call report(c_patch_cols(job%handle, indices - 1_long, size(indices, kind=long), array_of(cols)), info)
  end subroutine

  subroutine patch_cols_complex(job, indices, cols, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(in) :: indices(:)
    complex(c_double_complex), intent(in), target :: cols(..)
    integer, intent(out), optional :: info
    call report(c_patch_cols(job%handle, indices - 1_long, size(indices, kind=long), array_of(cols)), info)
  end subroutine

  subroutine farsolve_set_scales(job, scales, info)
    type(farsolve_job), intent(in) :: job
    real(c_double), intent(in), target :: scales(..)
    integer, intent(out), optional :: info
    call report(c_set_scales(job%handle, array_of(scales)), info)
  end subroutine

  subroutine commit_real(job, b, info)
    type(farsolve_job), intent(in) :: job
    real(c_double), intent(in), target :: b(..)
    integer, intent(out), optional :: info
    call report(c_commit(job%handle, array_of(b)), info)
  end subroutine

  subroutine commit_complex(job, b, info)
    type(farsolve_job), intent(in) :: job
    complex(c_double_complex), intent(in), target :: b(..)
    integer, intent(out), optional :: info
    call report(c_commit(job%handle, array_of(b)), info)
  end subroutine

  ! As in dgesv, x overwrites b. Both have A's type.
  subroutine solve_real(job, a, b, info)
    type(farsolve_job), intent(in) :: job
    real(c_double), intent(in), target :: a(..)
    real(c_double), intent(inout), target :: b(..)
    integer, intent(out), optional :: info
    call report(c_solve(job%handle, array_of(a), array_of(b), array_of(b)), info)
  end subroutine

  subroutine solve_complex(job, a, b, info)
    type(farsolve_job), intent(in) :: job
    complex(c_double_complex), intent(in), target :: a(..)
    complex(c_double_complex), intent(inout), target :: b(..)
    integer, intent(out), optional :: info
    call report(c_solve(job%handle, array_of(a), array_of(b), array_of(b)), info)
  end subroutine

  subroutine farsolve_wait(job, seconds, info)
    type(farsolve_job), intent(in) :: job
    real(c_double), intent(in), optional :: seconds
    integer, intent(out), optional :: info
    real(c_double) :: timeout
    timeout = -1
    if (present(seconds)) timeout = seconds
    call report(c_wait(job%handle, timeout), info)
  end subroutine

  subroutine result_real(job, x, info)
    type(farsolve_job), intent(in) :: job
    real(c_double), intent(inout), target :: x(..)
    integer, intent(out), optional :: info
    call report(c_result(job%handle, array_of(x)), info)
  end subroutine

  subroutine result_complex(job, x, info)
    type(farsolve_job), intent(in) :: job
    complex(c_double_complex), intent(inout), target :: x(..)
    integer, intent(out), optional :: info
    call report(c_result(job%handle, array_of(x)), info)
  end subroutine

  subroutine farsolve_get(job, field, text, info)
    type(farsolve_job), intent(in) :: job
    character(*), intent(in) :: field
    character(*), intent(out) :: text
    integer, intent(out), optional :: info
    character(len(text) + 1) :: ended
    call report(c_get(job%handle, trim(field)//c_null_char, ended, len(ended, c_size_t)), info)
    text = ended(:index(ended, c_null_char) - 1)
  end subroutine

  subroutine farsolve_cancel(job, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(out), optional :: info
    call report(c_cancel(job%handle), info)
  end subroutine

  subroutine farsolve_delete(job, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(out), optional :: info
    call report(c_delete(job%handle), info)
  end subroutine

  ! Strides are read off the addresses of neighbouring entries, so that no section is copied. Inside
  ! `select rank` the lower bounds need not be 1: gfortran counts a temporary, such as 2*b, from 0.
  type(array) function array_of_real(a) result(described)
    real(c_double), intent(in), target :: a(..)
    integer(long) :: i, j
    described = shaped(FARSOLVE_REAL, shape(a, long))
    if (size(a, kind=long) <= 0) return
    select rank (a)
    rank (0)
      call locate(described, c_loc(a), c_loc(a), c_loc(a))
    rank (1)
      i = lbound(a, 1, long)
      call locate(described, c_loc(a(i)), c_loc(a(min(i + 1, ubound(a, 1, long)))), c_loc(a(i)))
    rank (2)
      i = lbound(a, 1, long)
      j = lbound(a, 2, long)
      call locate(described, c_loc(a(i, j)), c_loc(a(min(i + 1, ubound(a, 1, long)), j)), &
                  c_loc(a(i, min(j + 1, ubound(a, 2, long)))))
    end select
    if (is_miscompiled(a, described%type)) described%type = MISCOMPILED
  end function

  type(array) function array_of_complex(a) result(described)
    complex(c_double_complex), intent(in), target :: a(..)
    integer(long) :: i, j
    described = shaped(FARSOLVE_COMPLEX, shape(a, long))
    if (size(a, kind=long) <= 0) return
    select rank (a)
    rank (0)
      call locate(described, c_loc(a), c_loc(a), c_loc(a))
    rank (1)
      i = lbound(a, 1, long)
      call locate(described, c_loc(a(i)), c_loc(a(min(i + 1, ubound(a, 1, long)))), c_loc(a(i)))
    rank (2)
      i = lbound(a, 1, long)
      j = lbound(a, 2, long)
      call locate(described, c_loc(a(i, j)), c_loc(a(min(i + 1, ubound(a, 1, long)), j)), &
                  c_loc(a(i, min(j + 1, ubound(a, 2, long)))))
    end select
    if (is_miscompiled(a, described%type)) described%type = MISCOMPILED
  end function

  ! gfortran 12 passes a pointer to a component, or the transpose of a component, without a copy. Only the span in
  ! its own descriptor, the size of a record, then shows that the entries are not adjacent. Nor can they be found:
  ! a section's first address is computed as if they were, and a section looks like a whole array.
  logical function is_miscompiled(a, type)
    type(*), intent(in) :: a(..)
    integer(c_int), intent(in) :: type
    integer, parameter :: ENTRY_BYTES = 3, RANK_AND_TYPE = 4, SPAN = 5, DERIVED = 5
    integer(c_intptr_t) :: words(SPAN)
    procedure(descriptor_copier), pointer :: copy_descriptor
    type(c_ptr) :: ignored
    is_miscompiled = .false.
    if (rank(a) == 0 .or. index(compiler_version(), "GCC") /= 1) return
    call c_f_procpointer(c_funloc(memcpy), copy_descriptor)
    ignored = copy_descriptor(words, a, c_sizeof(words))
    is_miscompiled = any(words([ENTRY_BYTES, SPAN]) /= merge(8, 16, type == FARSOLVE_REAL))
    ! For the transpose of a polymorphic array's component, both sizes are those of the declared type.
    if (ibits(words(RANK_AND_TYPE), 40, 8) == DERIVED) is_miscompiled = .true.
  end function

  ! An array of a higher rank gets a size that the library refuses.
  type(array) function shaped(type, extents)
    integer, intent(in) :: type
    integer(long), intent(in) :: extents(:)
    integer(long) :: padded(size(extents) + 2)
    padded = [extents, 1_long, 1_long]
    shaped = array(rows=padded(1), cols=merge(padded(2), -1_long, size(extents) <= 2), type=type)
  end function

  subroutine locate(described, first, below, beside)
    type(array), intent(inout) :: described
    type(c_ptr), value :: first, below, beside
    described%data = first
    described%row_stride = entries_to(below)
    described%col_stride = entries_to(beside)
  contains
    ! Zero, which the library refuses, if they are not whole entries.
    integer(long) function entries_to(neighbour)
      type(c_ptr), intent(in) :: neighbour
      integer(long) :: bytes, each
      bytes = transfer(neighbour, 0_c_intptr_t) - transfer(first, 0_c_intptr_t)
      each = merge(8, 16, described%type == FARSOLVE_REAL)
      entries_to = merge(bytes/each, 0_long, mod(bytes, each) == 0)
    end function
  end subroutine

end module

function x = farsolve_lu_solve(lu, b, trans)
%FARSOLVE_LU_SOLVE Solves with the factors from FARSOLVE_LU_FACTOR, and returns the verified x.
%   X = FARSOLVE_LU_SOLVE(LU, B) is A\B. With a third argument 'T' it is A.'\B, and with 'C' it is A'\B.

  narginchk(2, 3);
  if nargin < 3
    trans = 'N';
  end
  if ~(isnumeric(b) || islogical(b)) || ~ismatrix(b) || ~ischar(trans) || ~isscalar(trans)
    error('farsolve:invalid', 'farsolve: b must be a vector or a matrix of numbers, and trans ''N'', ''T'' or ''C''');
  end
  is_complex = lu.is_complex || ~isreal(b);
  numbers = as_loads(b, is_complex);
  [code, message, x] = attempt('lu_solve', lu.handle, trans, numbers, type_of(is_complex));
  check(code, message);
  x = as_answer(x, is_complex, message);
end

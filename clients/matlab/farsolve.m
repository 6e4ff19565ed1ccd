function [x, job] = farsolve(A, b, varargin)
%FARSOLVE Solves A*x = b on the cluster that FARSOLVE_CONFIG names, and returns the verified x.
%   X = FARSOLVE(A, B) is A\B for a square A. B has a column for each right-hand side.
%
%   A may also be a function, for a matrix that does not fit in memory: A(ROWS) returns those rows, and may be
%   asked for them again. It is complex if its first rows are. Or A is the id of an earlier job, whose stored
%   matrix is then used.
%
%   [X, JOB] = FARSOLVE(...) also returns the job's status, with its id and backward_error.
%
%   FARSOLVE(A, B, NAME, VALUE, ...) takes these options:
%     id           names the job. Repeating a call with the same id and numbers is safe.
%     run          what `farsolve begin ID` has printed. With the same id and run, a call sends only what is missing.
%     method       'auto', 'low-rank' or 'dense'
%     precision    'auto' or 'fp64'
%     panel_width  columns per step
%     transpose    'N' for A\B, 'T' for A.'\B, or 'C' for A'\B
%     scales       a vector of each unknown's typical size, if they have very different units
%     entry_error  the relative error of A's and B's entries. It is at least eps of their class, unless it is 0.
%     keep         for how long A stays stored after the job's end, such as '7d', or 'none'
%     label        your own words for the job
%
%   Errors have identifiers such as farsolve:singular. Ctrl-C does not cancel the job. The first call compiles
%   a small MEX file, for which Octave needs the package octave-dev.

  narginchk(2, Inf);
  [id, options] = split_options(varargin);
  check_input(A, b);
  find_gateway();
  is_single = false;
  loads = as_loads(b, ~isreal(b));  % before a job is opened, which a refusal would leave behind
  if ischar(A)
    handle = call('open_on', id, A);
  else
    [A, is_complex, class_of_a] = as_rows(A);
    is_single = strcmp(class_of_a, 'single');
    handle = call('open', id, int64(size(b, 1)), type_of(is_complex));
  end
  closer = onCleanup(@() attempt('close', handle));
  set_option(handle, 'stays', 'yes');
  set_option(handle, 'until', 'ended');
  if is_single  % it is part of the job's data, which a repeated call must match
    set_option(handle, 'entry_error', double(eps('single')));
  end
  for k = 1:2:numel(options)
    set_option(handle, options{k:k + 1});
  end
  commit = {'commit', handle, loads, type_of(~isreal(b))};
  if ischar(A)
    call(commit{:});
  else
    submit(handle, A, is_complex, size(b, 1), commit, isempty(id));
  end
  [x, job] = await_result(handle, size(b));
end

function check_input(A, b)
  is_matrix = @(given) (isnumeric(given) || islogical(given)) && ismatrix(given) && ~isempty(given);
  if ~is_matrix(b)
    error('farsolve:invalid', 'farsolve: b must be a vector or a matrix of numbers');
  end
  if ~ischar(A) && ~isa(A, 'function_handle') && ~(is_matrix(A) && all(size(A) == size(b, 1)))
    error('farsolve:invalid', 'farsolve: b has %d rows, so A must be a matrix of %d x %d', size(b, 1) * [1 1 1]);
  end
end

function [rows_of, is_complex, class_of_a] = as_rows(A)
  if isa(A, 'function_handle')
    [rows_of, sample] = deal(A, A(1));
  else
    [rows_of, sample] = deal(@(rows) A(rows, :), A);
  end
  is_complex = ~isreal(sample);
  class_of_a = class(sample);
end

% It waits a second at a time, so that Ctrl-C is heard, and through any outage.
function [x, job] = await_result(handle, shape)
  patiently('wait', handle, int64(1));
  job = jsondecode(patiently('get', handle, ''));
  is_complex = strcmp(job.dtype, 'complex128');
  x = patiently('result', handle, int64(shape(1) * (1 + is_complex)), int64(shape(2)), type_of(is_complex));
  x = as_answer(x, is_complex, job.warning);
end

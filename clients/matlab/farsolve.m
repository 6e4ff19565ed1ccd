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
%     run          names this attempt to hand over A. With the same id and run, a call sends only what is missing.
%     method       'auto', 'low-rank' or 'dense'
%     precision    'auto' or 'fp64'
%     panel_width  columns per step
%     transpose    'N' for A\B, 'T' for A.'\B, or 'C' for A'\B
%     scales       a vector of each unknown's typical size, if they have very different units
%     entry_error  the relative error of A's and B's entries. By default it is eps of their class.
%     keep         for how long A stays stored after the job's end, such as '7d', or 'none'
%     label        your own words for the job
%
%   Errors have identifiers such as farsolve:singular. Ctrl-C does not cancel the job. The first call compiles
%   a small MEX file, for which Octave needs the package octave-dev.

  narginchk(2, Inf);
  [id, options] = split_options(varargin);
  check_input(A, b);
  find_gateway();
  is_single = isa(b, 'single');
  if ischar(A)
    handle = call('open_on', id, A);
  else
    [A, is_complex, class_of_a] = as_rows(A);
    is_single = is_single || strcmp(class_of_a, 'single');
    handle = call('open', id, int64(size(b, 1)), type_of(is_complex));
  end
  closer = onCleanup(@() attempt('close', handle));
  set_option(handle, 'stays', 'yes');
  set_option(handle, 'until', 'ended');
  if is_single
    set_option(handle, 'entry_error', max(double(eps('single')), stored_entry_error(A)));
  end
  for k = 1:2:numel(options)
    set_option(handle, options{k:k + 1});
  end
  if ischar(A)
    call('commit', handle, as_numbers(b, ~isreal(b)), type_of(~isreal(b)));
  else
    submit(handle, A, is_complex, b, isempty(id));
  end
  [x, job] = await_result(handle, size(b));
end

function [id, options] = split_options(options)
  if mod(numel(options), 2) ~= 0 || ~iscellstr(options(1:2:end))
    error('farsolve:invalid', 'farsolve: options come as pairs of a name and a value');
  end
  id = '';
  for k = fliplr(2 * find(strcmp(options(1:2:end), 'id')))
    id = char(options{k});
    options(k - 1:k) = [];
  end
end

function set_option(handle, name, value)
  if ~strcmp(name, 'scales')
    call('set', handle, name, num2str(value, 17));
  elseif isnumeric(value) && isvector(value)
    call('set_scales', handle, as_numbers(value(:), ~isreal(value)), type_of(~isreal(value)));
  else
    error('farsolve:invalid', 'farsolve: scales must be a vector of numbers');
  end
end

function entry_error = stored_entry_error(A)
  entry_error = 0;
  if ischar(A)
    lender = call('attach', A);
    closer = onCleanup(@() attempt('close', lender));
    entry_error = str2double(call('get', lender, 'entry_error'));
  end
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

% A is handed over again if the cluster loses some of it before the commit.
function submit(handle, rows_of, is_complex, b, id_is_made_up)
  INVALID = 2;
  INCOMPLETE = 6;
  for tries = 1:5
    try
      [code, message] = put_rows(handle, rows_of, is_complex, size(b, 1));
      if code == 0
        [code, message] = attempt('commit', handle, as_numbers(b, ~isreal(b)), type_of(~isreal(b)));
      end
    catch problem
      if strcmp(problem.identifier, 'farsolve:invalid') && id_is_made_up
        attempt('delete', handle);
      end
      rethrow(problem);
    end
    if code ~= INCOMPLETE
      break
    end
  end
  if code == INVALID && id_is_made_up
    attempt('delete', handle);
  end
  check(code, message);
end

function [code, message] = put_rows(handle, rows_of, is_complex, n)
  height = max(1, floor(2^21 / n));
  for first = 1:height:n
    rows = first:min(n, first + height - 1);
    block = rows_of(rows);
    if ~isequal(size(block), [numel(rows), n]) || (~is_complex && ~isreal(block))
      error('farsolve:invalid', 'farsolve: A(%d:%d) must be %d x %d, and real if A(1) is', first, rows(end), ...
            numel(rows), n);
    end
    [code, message] = attempt('put', handle, as_numbers(block, is_complex), type_of(is_complex), int64(first - 1));
    if code ~= 0
      return
    end
  end
end

% It waits a second at a time, so that Ctrl-C is heard, and through any outage.
function [x, job] = await_result(handle, shape)
  patiently('wait', handle, int64(1));
  job = jsondecode(patiently('get', handle, ''));
  is_complex = strcmp(job.dtype, 'complex128');
  x = patiently('result', handle, int64(shape(1) * (1 + is_complex)), int64(shape(2)), type_of(is_complex));
  if is_complex
    x = complex(x(1:2:end, :), x(2:2:end, :));
  end
  if ~isempty(job.warning)
    warning('farsolve:inaccurate', 'farsolve: %s', job.warning);
  end
end

function type = type_of(is_complex)
  type = int64(1 + is_complex);
end

function numbers = as_numbers(entries, is_complex)
  numbers = full(double(entries));
  % Octave 7 finds the least int64 unequal to its double.
  if isinteger(entries) && any(numbers(:) ~= entries(:) & entries(:) ~= intmin(class(entries)))
    error('farsolve:invalid', 'farsolve: double cannot hold these integers exactly; round them with double()');
  end
  if is_complex
    numbers = reshape([real(numbers(:)), imag(numbers(:))].', 2 * size(entries, 1), []);
  end
end

function [code, message, value] = attempt(varargin)
  [code, message, value] = farsolve_gateway(varargin{:});
end

function value = call(varargin)
  [code, message, value] = attempt(varargin{:});
  check(code, message);
end

function value = patiently(varargin)
  UNAVAILABLE = 3;
  code = UNAVAILABLE;
  while code == UNAVAILABLE
    [code, message, value] = attempt(varargin{:});
  end
  check(code, message);
end

function check(code, message)
  names = {'failed', 'invalid', 'unavailable', 'conflict', 'not_found', 'incomplete', 'singular'};
  if code ~= 0
    error(['farsolve:', names{code}], 'farsolve: %s', message);
  end
end

% This file lies in PREFIX/share/farsolve/matlab, or in a checkout whose build folder is the prefix.
function find_gateway()
  if exist('farsolve_gateway', 'file') == 3
    return
  end
  here = fileparts(mfilename('fullpath'));
  prefix = fileparts(fileparts(fileparts(here)));
  if exist(fullfile(here, '..', 'c', 'farsolve.h'), 'file')
    prefix = fullfile(fileparts(fileparts(here)), 'build');
  end
  source = fullfile(here, 'farsolve_gateway.c');
  cache = getenv('XDG_CACHE_HOME');
  if isempty(cache)
    cache = fullfile(getenv('HOME'), '.cache');
  end
  % One for each installation, interpreter and text of the gateway.
  key = double([prefix, version(), fileread(source)]);
  folder = fullfile(cache, 'farsolve', sprintf('%x', sum(key .* (1:numel(key)))));
  gateway = fullfile(folder, ['farsolve_gateway.', mexext()]);
  if ~exist(gateway, 'file')
    [~, ~] = mkdir(folder);
    if exist('OCTAVE_VERSION', 'builtin')
      compile_for_octave(source, prefix, gateway);
    else
      compile_for_matlab(source, prefix, gateway);
    end
  end
  addpath(folder);
end

% mkoctfile hands its arguments to a shell as they are, so it is given no paths: they come by the environment.
function compile_for_octave(source, prefix, gateway)
  quoted = @(text) ['''', strrep(text, '''', '''\'''''), ''''];
  library = quoted(fullfile(prefix, 'lib'));
  draft = tempname(fileparts(gateway));
  script = sprintf(['exec 2>&1; mkdir %s && cp %s %s && cd %s && TMPDIR=. CPATH=%s LIBRARY_PATH=%s LD_RUN_PATH=%s ', ...
                    '%s --mex farsolve_gateway.c -lfarsolve && mv -f farsolve_gateway.mex ..'], ...
                   quoted(draft), quoted(source), quoted(draft), quoted(draft), ...
                   quoted(fullfile(prefix, 'include')), library, library, ...
                   quoted(fullfile(feval('__octave_config_info__', 'bindir'), 'mkoctfile')));
  [status, said] = system(script);
  system(['rm -rf ', quoted(draft)]);
  if status ~= 0
    error('farsolve:build', 'farsolve: cannot compile %s: %s', source, said);
  end
end

function compile_for_matlab(source, prefix, gateway)
  library = fullfile(prefix, 'lib');
  draft = [tempname(fileparts(gateway)), '.', mexext()];
  mex('-output', draft, ['-I', fullfile(prefix, 'include')], source, ['-L', library], '-lfarsolve', ...
      ['LDFLAGS=$LDFLAGS -Wl,-rpath,"', library, '"']);
  movefile(draft, gateway);
end

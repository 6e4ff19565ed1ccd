% A is handed over again if the cluster loses some of it before the commit.
function submit(handle, rows_of, is_complex, n, commit, id_is_made_up)
  INVALID = 2;
  INCOMPLETE = 6;
  for tries = 1:5
    try
      [code, message] = put_rows(handle, rows_of, is_complex, n);
      if code == 0
        [code, message] = attempt(commit{:});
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
    if isa(block, 'single')
      set_option(handle, 'was_single', 'yes');
    end
    [code, message] = attempt('put', handle, as_numbers(block, is_complex), type_of(is_complex), int64(first - 1));
    if code ~= 0
      return
    end
  end
end

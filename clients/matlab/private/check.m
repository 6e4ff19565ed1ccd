function check(code, message)
  names = {'failed', 'invalid', 'unavailable', 'conflict', 'not_found', 'incomplete', 'singular'};
  if code ~= 0
    error(['farsolve:', names{code}], 'farsolve: %s', message);
  end
end

function set_option(handle, name, value)
  if ~strcmp(name, 'scales')
    call('set', handle, name, num2str(value, 17));
  elseif isnumeric(value) && isvector(value)
    call('set_scales', handle, as_numbers(value(:), ~isreal(value)), type_of(~isreal(value)));
  else
    error('farsolve:invalid', 'farsolve: scales must be a vector of numbers');
  end
end

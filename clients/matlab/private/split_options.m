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

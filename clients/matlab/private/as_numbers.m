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

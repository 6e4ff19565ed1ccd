% Single ones stay so, since the verdict counts their rounding.
function numbers = as_loads(b, is_complex)
  numbers = as_numbers(b, is_complex);
  if isa(b, 'single')
    numbers = single(numbers);
  end
end

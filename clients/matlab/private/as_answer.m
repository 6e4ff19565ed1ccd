function x = as_answer(x, is_complex, caution)
  if is_complex
    x = complex(x(1:2:end, :), x(2:2:end, :));
  end
  if ~isempty(caution)
    warning('farsolve:inaccurate', 'farsolve: %s', caution);
  end
end

function type = type_of(is_complex)
  type = int64(1 + is_complex);
end

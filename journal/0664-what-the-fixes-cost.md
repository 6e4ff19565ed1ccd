# What the fixes cost

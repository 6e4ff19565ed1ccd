"""One module for each promise. Each is written from the promise's words, and knows nothing of the code."""

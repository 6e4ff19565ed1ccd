# Where the time goes with the proof of products

**The questions, which only separate machines can answer.** What do `dam` of 250,000, one load case on it and a hundred wait now that every product is proved, and in which steps? A strip's size and the number of pauses that a step meets cannot be scaled down together, so it takes all 256 machines.

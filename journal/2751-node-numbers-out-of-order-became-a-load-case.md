# Node numbers out of order became a load case

Found by an independent check of the clients, as a lead.

**How it showed.** A table of node numbers and loads was solved as two load cases, if the numbers had gaps and did not ascend.

**Cause.** A first column was suspected only if it ascended, or was a permutation of 1 to n.

**Fix.** It is also suspected if no number repeats though chance would repeat seven. The message names the `columns=` for either reading. A column that only falls is still a load, as a water pressure is.

**Test.** `Tables.TheNumbersOfNodesMayHaveGapsAndComeInAnyOrder`, seen to fail. It also reads three columns of whole loads.

**Cost.** A first load case of whole numbers that are crowded and all different needs `columns=`. Node numbers as sparse as random loads cannot be told from them.

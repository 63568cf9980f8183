# Where `load` refuses to guess

**Problem.** Ordinary files loaded wrongly with status 0. A stray quote that an inch mark closed gave one product another's price, a file with no header lost its first
row, and part numbers became dates.

| Kind | Options | Chosen (065389a, ef540a3) |
|---|---|---|
| A stray quote | Refuse every cell of several lines, which real descriptions have. Ignore quotes in TSV, which breaks spreadsheets' TSV. Look at the cell | A cell is suspect if its lines have a row's delimiters. The file is refused unless it has ten ordinary cells of several lines for each suspect. The ten is a guess |
| No header | Ask always. Go by the cells | Refuse when a header's cell is a value, or a code shaped like most of its column. A file of words alone still passes, and the list of fields shows it |
| A rounded code | Make the column text, which stores the wrong code. Reject the row | Reject the row, since its digits are gone |
| Types | Leave them to the index, which goes by the first value. Declare all. Declare all but numbers | All but numbers: a declared `long` would cut a later file's fractions, and a dynamic number does not |

Choosing types reads the file once more. On the ESCI catalog's 6,764 products the sending then took 1.0 s; the first pass was not timed.

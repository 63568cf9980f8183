package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cli.load.ReadOptions.Quotes;
import dev.shardlog.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentFileTest {
    private static final String CSV = "id,title,price\na,\"Kettle, steel\",24.5\nb,Café,3\n";
    private static final String LINES =
            "{'id':'a','title':'Kettle, steel','price':24.5}\n{'id':'b','title':'Café','price':3.0}\n";
    private static final List<String> CLEAN =
            List.of("a {'id':'a','title':'Kettle, steel','price':24.5}", "b {'id':'b','title':'Café','price':3.0}");

    @TempDir
    Path folder;

    private final List<String> notes = new ArrayList<>();
    private ReadOptions options = ReadOptions.DEFAULT;

    /** Single quotes stand for double ones, both ways. */
    private List<String> read(String name, String text) throws IOException {
        return read(name, text.replace('\'', '"').getBytes(UTF_8));
    }

    private List<String> read(String name, byte[] bytes) throws IOException {
        List<String> rows = new ArrayList<>();
        new DocumentFile(Files.write(folder.resolve(name), bytes), options).read(new RowSink() {
            @Override
            public void document(long line, String id, byte[] json) {
                rows.add(id + " " + new String(json, UTF_8).replace('"', '\''));
            }

            @Override
            public void rejected(long line, String reason) {
                rows.add("line " + line + ": " + reason);
            }

            @Override
            public void note(String text) {
                notes.add(text);
            }
        });
        return rows;
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.replace('\'', '"').getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static void assertStartWith(List<String> rows, String... starts) {
        assertThat(rows)
                .zipSatisfy(List.of(starts), (row, start) -> assertThat(row).startsWith(start));
    }

    @Test
    void csvAsPeopleSaveItLoadsLikeTheCleanFile() throws IOException {
        for (String saved : List.of(
                CSV,
                "\uFEFF" + CSV.replace("\n", "\r\n"),
                CSV.replace("\n", "\r"),
                CSV.strip(),
                "id, title, price\na, 'Kettle, steel', 24.5\nb, Café, 3\n",
                "\n" + CSV.replace("\n", "\n,,\n\n"),
                "Spring catalog\nExported,2027-01-05\n\n" + CSV,
                "Spring catalog,,\n" + CSV.replace("\n", ",\n"),
                "sep=;\nid;title;price\na;Kettle, steel;24,5\nb;Café;3\n",
                "id\t title \tprice\na\tKettle, steel\t24.5\nid\t title \tprice\nb\tCafé\t 3\n")) {
            assertThat(read("f.csv", saved)).as(saved).isEqualTo(CLEAN);
        }
    }

    @Test
    void jsonLoadsAlikeInEveryLayout() throws IOException {
        for (String saved : List.of(
                LINES,
                "\uFEFF\r\n" + LINES.replace("\n", "\r\n\r\n"),
                "[" + LINES.strip().replace("\n", ",") + "]",
                LINES.replace("{", "{\n  ").replace(",'", ",\n  '"))) {
            assertThat(read("f", saved)).as(saved).isEqualTo(CLEAN);
        }
        assertThat(read("f.bin", gzip(LINES))).isEqualTo(CLEAN);
        assertThat(read("f.csv.gz", gzip(CSV))).isEqualTo(CLEAN);
    }

    @Test
    void numbersStayExactAndTheReservedIdLeavesTheBody() throws IOException {
        assertThat(read("f.json", "{'id':1,'_id':'x','n':[1.10,1E+400,123456789012345678901234567890]}\n{'id':7.0}"))
                .containsExactly("x {'id':1,'n':[1.10,1E+400,123456789012345678901234567890]}", "7.0 {'id':7.0}");
    }

    @Test
    void aBadLineCostsOnlyItself() throws IOException {
        String huge = "{'a':'" + "x".repeat(JsonRows.MAX_ROW_CHARS) + "'}";
        String wide = "{'a':[" + "{'b':1},".repeat(Limits.DOCUMENT_BYTES / 4) + "1],'c':1}";
        assertStartWith(
                read(
                        "f.jsonl",
                        String.join(
                                "\r\n",
                                "{'id':'cut",
                                "{'id':1}",
                                "",
                                "[1]",
                                "{'id':{}}",
                                "{} {}",
                                huge,
                                wide,
                                "{'a':1,'a':2}",
                                "{'list':[{}]}",
                                "{'id':2}")),
                "line 1: malformed JSON: it ends too soon",
                "1 ",
                "line 4: it is not a JSON object",
                "line 5: its id",
                "line 6: more follows",
                "line 7: the document is over",
                "line 8: the document is over",
                "line 9: the field 'a' appears twice",
                "line 10: it only wraps a list",
                "2 ");
    }

    @Test
    void rejectedCsvRowsAreNamedByTheLineOnWhichTheyStart() throws IOException {
        assertStartWith(
                read("f.csv", "id,text,n\na,'two\r\nlines',1\n\nb,too,many,2\nc,few\nd,,4\ne,x,5\n"),
                "a {'id':'a','text':'two\\nlines','n':1}",
                "line 5: the header has 3 cells, but this row has 4",
                "line 6: the header has 3 cells, but this row has 2",
                "d {'id':'d','n':4}",
                "e ");
    }

    @Test
    void aColumnHasOneTypeAndDoubtsAreReported() throws IOException {
        assertThat(read("f.csv", "_id;size;zip;weight;new\n1;10;01234;1.234;TRUE\n2;XL;98765;12;false\n"))
                .containsExactly(
                        "1 {'size':'10','zip':'01234','weight':'1.234','new':true}",
                        "2 {'size':'XL','zip':'98765','weight':'12','new':false}");
        notes.addAll(FieldTypes.of(new DocumentFile(folder.resolve("f.csv"), options))
                .caveats(Set.of()));
        assertThat(notes)
                .zipSatisfy(
                        List.of(
                                "decimals or thousands",
                                "line 3 has 'XL'",
                                "line 2 has '01234'",
                                "'weight' is loaded as text"),
                        (note, cause) -> assertThat(note).contains(cause));
    }

    @Test
    void spreadsheetHabitsAreUnderstood() throws IOException {
        assertThat(read("f.csv", "ID,name,price\na, x,3E+00\nb,y,2.5E+01\nTotal,,28\n"))
                .containsExactly(
                        "a {'ID':'a','name':' x','price':3E+00}",
                        "b {'ID':'b','name':'y','price':2.5E+01}",
                        "line 4: it looks like a row of totals");
    }

    @Test
    void derivedIdsSurviveARerunAndAMendedRowButNeverCollide() throws IOException {
        List<String> first = read("f.json", "{'a':1}\n{broken\n{'a':1}\n");
        List<String> mended = read("f.json.gz", gzip("{'a':1}\n{'a':2}\n{'a':1}\n"));
        assertThat(mended).doesNotHaveDuplicates().contains(first.getFirst(), first.getLast());
        assertThat(read("g.json", "{'a':1}")).doesNotContainAnyElementsOf(mended);
        assertThat(read("f.json", "{'a':9}").getFirst().substring(0, 20))
                .isNotEqualTo(first.getFirst().substring(0, 20));
    }

    @Test
    void aChosenIdFieldMustBeInEveryRow() throws IOException {
        options = new ReadOptions("sku", UTF_8, null, 0, Quotes.CHECKED);
        assertThat(read("f.json", "{'_id':'x','sku':'s'}\n{'id':1}"))
                .containsExactly("s {'sku':'s'}", "line 2: it has no 'sku' to use as its id");
        assertThatThrownBy(() -> read("f.csv", CSV)).hasMessageContaining("no column is named 'sku'");
    }

    @Test
    void aFileThatCannotBeReadNamesTheCause() throws IOException {
        byte[] gzipped = gzip(CSV);
        assertThatThrownBy(() -> read("f.csv", CSV.getBytes(ISO_8859_1))).hasMessageContaining("--encoding");
        assertThatThrownBy(() -> read("f.gz", Arrays.copyOf(gzipped, gzipped.length - 9)))
                .hasMessageContaining("cut-off gzip");
        assertThatThrownBy(() -> read("f.json", "[{'id':1},\n{'id' 2}]"))
                .hasMessageContaining("malformed JSON on line 2");
        assertThatThrownBy(() -> read("f.json", "[{'id':1},\n")).hasMessageContaining("end-of-input");
        assertThatThrownBy(() -> read("f.csv", CSV + "c,'open,1\nd,x,2\n"))
                .hasMessageContaining("line 4 is malformed CSV");
        assertThatThrownBy(() -> read("f.csv", "a,a\n1,2\n")).hasMessageContaining("'a' twice");
        assertThatThrownBy(() -> read("f.csv", "a,1\nb,2\n")).hasMessageContaining("--header-line");
        assertThatThrownBy(() -> new DocumentFile(folder.resolve("none"), options))
                .hasMessageContaining("does not exist");
    }

    @Test
    void filesForBulkAndFromElasticdumpGiveTheirDocuments() throws IOException {
        List<String> lines = LINES.lines().toList();
        String bulk = "{'index':{'_index':'p','_id':'a'}}\n%s\n{'create':{}}\n%s\n".formatted(lines.toArray());
        String dump =
                "{'_index':'p','_source':%s,'_id':'a'}\n{'_index':'p','_id':'b','_score':1,'sort':[1],'_source':%s}\n"
                        .formatted(lines.toArray());
        assertThat(read("f.ndjson", bulk)).isEqualTo(CLEAN);
        assertThat(read("f.json", dump)).isEqualTo(CLEAN);
        assertStartWith(
                read("f.ndjson", """
                        {'index':{'_index':'p','_id':7}}
                        {'id':1}
                        {'delete':{'_id':'7'}}
                        {'update':{'_id':'7'}}
                        {'doc':{}}
                        {'index':{'_index':'q'}}
                        {}
                        {'index':
                        {'id':2}
                        {'index':{'pipeline':'x'}}
                        {}
                        {'index':{}}
                        """),
                "7 {'id':1}",
                "line 3: load only upserts",
                "line 5: load only upserts",
                "line 7: it is for the index 'q'",
                "line 8: malformed",
                "line 9: the file is in the format of _bulk",
                "line 11: load does not take its action's 'pipeline'",
                "line 12: the file ends");
        assertStartWith(read("f.json", "{'id':1}\n{'_id':'3','_source':{}}"), "1 ", "line 2: it is a search hit");
    }

    @Test
    void otherShapesOfFileAreRefused() {
        for (String wrapped : List.of(
                "{'total':1,'products':[{'id':1}]}",
                "{'took':1,'hits':{'hits':[{'_id':'1'}]}}",
                "{'a':{'n':1},'b':{'n':2}}")) {
            assertThatThrownBy(() -> read("f.json", wrapped)).hasMessageContaining("wrap the documents");
        }
        for (String other : List.of("<?xml version='1.0'?>\n<a>x, y</a>", "INSERT INTO p VALUES (1,2);\n", LINES)) {
            assertThatThrownBy(() -> read("f.csv", other)).hasMessageContaining("it is not CSV");
        }
        for (String other : List.of("- id: 1\n  title: Desk\n", "id   title\n1    Desk\n")) {
            assertThatThrownBy(() -> read("f.txt", other)).hasMessageContaining("--delimiter");
        }
        for (String headless : List.of(
                "A-100;Desk\nA-101;Lamp\n",
                "x;Desk;24,50\ny;Lamp;3,10\n",
                "Desk,01234\nLamp,n/a\n",
                "Desk,$5\nLamp,$6\n")) {
            assertThatThrownBy(() -> read("f.csv", headless)).as(headless).hasMessageContaining("--header-line");
        }
    }

    @Test
    void aHeaderThatLeavesOnlyItsFirstColumnUnnamedIsNoTitle() throws IOException {
        assertThat(read("f.csv", ",id,color\ndesk,a,red\nlamp,b,blue\n"))
                .containsExactly(
                        "a {'column_1':'desk','id':'a','color':'red'}",
                        "b {'column_1':'lamp','id':'b','color':'blue'}");
    }

    /** See loss-2544. */
    @Test
    void aHeaderThatIsShorterThanItsRowsIsNotTakenForATitle() {
        for (String file : List.of(
                "name,colour\nkettle,red,steel\ntoaster,blue,plastic\n",
                "name,colour1\nkettle,red,steel\ntoaster,blue,plastic\n",
                "name,colour (main)\nkettle,red,steel\ntoaster,blue,plastic\n",
                "name;colour;size\nkettle;red;big;steel;new;sold\ntoaster;blue;small;plastic;used;free\n")) {
            assertThatThrownBy(() -> read("f.csv", file)).as(file).hasMessageContaining("line 1 may be a title");
        }
    }

    @Test
    void aStrayQuoteMergesNoRows() throws IOException {
        String feed = "id\ttitle\tprice\n1\t'Classic desk\t99\n2\tLamp\t5\n3\tMonitor 24'\t120\n";
        for (String saved : List.of(feed, feed.replace('\t', ','), feed.replace("\t5", ""))) {
            assertThatThrownBy(() -> read("f.csv", saved)).hasMessageContaining("line 2 seems to swallow");
        }
        options = new ReadOptions(null, UTF_8, null, 0, Quotes.TEXT);
        assertThat(read("f.tsv", feed)).hasSize(3).contains("2 {'id':2,'title':'Lamp','price':5}");
        options = new ReadOptions(null, UTF_8, null, 0, Quotes.TRUSTED);
        assertThat(read("f.tsv", feed)).hasSize(1);
    }

    @Test
    void rowsThatLeaveOffTheirLastCellsAreNotOneColumn() throws IOException {
        assertStartWith(
                read("f.tsv", "id\ta\tb\tc\td\nA\tx\nB\tx\ty\nC\tx\ty\tz\nD\tx\ty\tz\tw\n"),
                "line 2: the header has 5",
                "line 3: ",
                "line 4: ",
                "D {'id':'D','a':'x','b':'y','c':'z','d':'w'}");
    }

    @Test
    void aCodeThatASpreadsheetRoundedCostsOnlyItsRow() throws IOException {
        assertStartWith(
                read("f.csv", "id,ean\n1,4.00638E+12\n2,4006381333931\n"),
                "line 2: '4.00638E+12' looks like a code",
                "2 {'id':2,'ean':4006381333931}");
    }

    @Test
    void periodsInNamesAndBareDecimalMarksAndUtf16Load() throws IOException {
        String export = "\uFEFFid;Art.-Nr.;size.cm;price;price.net\na;X;,5;-.5;1\n";
        assertThat(read("f.csv", export.getBytes(UTF_16LE)))
                .containsExactly("a {'id':'a','Art-Nr':'X','size':{'cm':0.5},'price':-0.5,'price_net':1}");
    }

    @Test
    void columnsOfOnePathBecomeOneObject() throws IOException {
        String export = "id,price.eur,store.at.lat,title,price.usd,store.at.lon\na,10,52.5,pot,11,13.4\nb,,,pan,12,\n";
        assertThat(read("f.csv", export.getBytes(UTF_8)))
                .containsExactly(
                        "a {'id':'a','price':{'eur':10,'usd':11},'store':{'at':{'lat':52.5,'lon':13.4}},'title':'pot'}",
                        "b {'id':'b','price':{'usd':12},'title':'pan'}");
    }

    /** See wrong-2301. */
    @Test
    void aPeriodBesideASpaceMakesNoObject() throws IOException {
        String export = "id,No. of items,size.max. cm,size.min\na,4,3,2\n";
        assertThat(read("f.csv", export.getBytes(UTF_8)))
                .containsExactly("a {'id':'a','No. of items':4,'size':{'max. cm':3,'min':2}}");
    }

    @Test
    void aGzippedFileWithLongFirstLinesReadsAsThePlainOneDoes() throws IOException {
        String names =
                IntStream.range(0, 600).mapToObj(n -> "attribute_of_kind_" + n).collect(Collectors.joining(","));
        String table = "id," + names + "\na" + ",x".repeat(600) + "\n";
        String lines = "{\"id\":1,\"text\":\"" + "x".repeat(9000) + "\"}\n{oops\n{\"id\":2}\n";
        assertThat(read("f.csv.gz", gzip(table))).hasSize(1).isEqualTo(read("f.csv", table.getBytes(UTF_8)));
        assertThat(read("f.jsonl.gz", gzip(lines))).hasSize(3).isEqualTo(read("f.jsonl", lines.getBytes(UTF_8)));
    }

    @Test
    void aHeaderBeyondTheSampleIsRefused() {
        String table = "id," + "long_name,".repeat(DocumentFile.START_CHARS / 10) + "price\n1,2\n";
        assertThatThrownBy(() -> read("f.csv", table.getBytes(UTF_8))).hasMessageContaining("first line has over");
    }

    @Test
    void aGzipFileThatIsCutBetweenItsMembersIsNotWhole() throws IOException {
        byte[] member = gzip(LINES);
        byte[] cut = Arrays.copyOf(member, member.length + 5);
        System.arraycopy(member, 0, cut, member.length, 5);
        assertThatThrownBy(() -> read("f.json.gz", cut)).hasMessageContaining("cut-off gzip");
    }

    @Test
    void optionsOverrideWhatIsToldFromTheFile() throws IOException {
        options = new ReadOptions(null, UTF_16, ':', 2, Quotes.CHECKED);
        assertThat(read("f.csv", "a:b\nid:2024\nx:5\n".getBytes(UTF_16))).containsExactly("x {'id':'x','2024':5}");
    }
}

package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that could be read in a way that their owner did not mean. Single quotes stand for double ones. */
class MisreadingTest implements RowSink {
    @TempDir
    Path folder;

    private final List<String> ids = new ArrayList<>();
    private final List<String> rows = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private Map<String, Field> mapped = Map.of();

    @Override
    public void document(long line, String id, byte[] json) {
        ids.add(id);
        rows.add(new String(json, UTF_8).replace('"', '\''));
    }

    @Override
    public void rejected(long line, String reason) {
        rows.add("line " + line + ": " + reason);
    }

    @Override
    public void note(String text) {
        notes.add(text);
    }

    private FieldTypes read(String name, String text) throws IOException {
        List.of(ids, rows, notes).forEach(List::clear);
        Path path = Files.writeString(folder.resolve(name), text.replace('\'', '"'));
        DocumentFile file = new DocumentFile(path, ReadOptions.DEFAULT).into(mapped);
        file.read(this);
        FieldTypes types = FieldTypes.of(file);
        notes.addAll(types.caveats(mapped.keySet()));
        return types;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            f.csv    | title,price/Pot,10/Pan,%s/Lid,12                                | 24,50     | 24.50
            f.csv    | title,price/Pot,10/Pan,%s/Lid,12                                | ask us    | 24
            f.ndjson | {'index':{}}/{'n':1}/%s/{'n':2}/{'index':{}}/{'n':3}            | {'index': | {'index':{}}
            f.ndjson | {'index':{}}/{'n':1}/%s/{'n':2}/{'index':{}}/{'n':3}            | {'in':{}} | {'index':{}}
            f.jsonl  | {'n':1}/%s/{'n':3}                                              | {'t':'a/b'} | {'t':'ab'}
            f.csv    | title,price/Pot,10/%s,11/Lid,12                                 | Pa/n,o    | 'Pa/n'
            """)
    void mendingOneRowChangesNoOtherRowsId(String name, String lines, String wrong, String mended) throws IOException {
        read(name, lines.formatted(wrong).replace('/', '\n'));
        List<String> before = List.of(ids.getFirst(), ids.getLast());
        mapped = Map.of("price", Field.of(FieldType.DOUBLE));
        read(name, lines.formatted(mended).replace('/', '\n'));
        assertThat(ids).hasSize(3).containsAll(before);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            2026-01-31 10:00:00             | 2025-11-02 23:15:00
            2026-01-31 10:00:00.5+01        | 2025-11-02 23:15:00 UTC
            31.01.2026                      | 2.11.2025
            1/31/2026 10:00 AM              | 11/2/2025 11:15 PM
            31-Jan-2026                     | 02-Nov-2025
            January 31, 2026                | November 2nd, 2025
            31. März 2026                   | 2. Oktober 2025
            Sat, 31 Jan 2026 10:00:00 +0100 | Sun, 02 Nov 2025 23:15:00 GMT
            Sat Jan 31 10:00:00 CET 2026    | Sun Jul 06 23:15:00 CEST 2025
            /Date(1769853600000)/           | /Date(1762125300000+0100)/
            2026年1月31日                    | 2025年11月2日
            2026-01-31                      | 0000-00-00
            2026-01-31                      | 46053
            R$ 24,50                        | R$ 120,00
            Rs.1,24,500                     | 980円
            24,50 zł                        | Fr. 9.–
            RM24.50                         | 1 299 руб.
            from 24.50 dollars              | from 9.90 dollars
            12 inches                       | 7 inches
            ٢٤٫٥٠                           | ١٢٠
            """)
    void amountsAndTimesThatStayTextGetANote(String first, String second) throws IOException {
        read("f.tsv", "id\tv\nA\t%s\nB\t%s".formatted(first, second));
        assertThat(notes).singleElement().asString().contains("'v' is loaded as text");
        read("f.jsonl", "{'id':'A','v':'%s'}\n{'id':'B','v':'%s'}".formatted(first, second));
        assertThat(notes).singleElement().asString().contains("'v' is loaded as text");
    }

    @ParameterizedTest
    @CsvSource({"A-100,A-101", "B00X4WHP5E,B07FZ8S74R", "Desk 120,Desk 140", "3 oak chairs,2 tall lamps", "Oak,Ash"})
    void codesAndTitlesGetNoNote(String first, String second) throws IOException {
        read("f.csv", "id,v\nP1,%s\nP2,%s".formatted(first, second));
        assertThat(notes).isEmpty();
    }

    @Test
    void codesThatAreWrappedForASpreadsheetGetANoteAsIdsToo() throws IOException {
        read("f.csv", "id,v\n='001',='0012345678905'\n='002',='0098765432109'");
        assertThat(notes).hasSize(2).allMatch(note -> note.contains("line 2 has '=\"001"));
    }

    @ParameterizedTest
    @CsvSource({"4.00638e+12", "4.006381e+12", "4.00638E+012", "4.00638e12", "4e+12", "4.006381334e+12"})
    void aRoundedCodeIsNoticedInAnySpelling(String code) throws IOException {
        read("f.csv", "id,v\nA,%s\nB,4006381333931".formatted(code));
        assertThat(rows.getFirst()).contains("line 2", "rounded away");
        read("f.jsonl", "{'id':'A','v':%s}".formatted(code));
        assertThat(notes).singleElement().asString().contains("'v'", "rounded away");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'columns':['sku','price'],'index':[0,1],'data':[['A',1],['B',2]]}
            {'range':'A1:B3','majorDimension':'ROWS','values':[['sku','price'],['A',1]]}
            {'sku':['A','B'],'price':[1,2]}
            {'count':2,'products':{'A':{'price':1},'B':{'price':2}}}
            {'count':2,'sku':['A','B'],'price':[1,2]}
            """)
    void aTableInOneObjectIsRefused(String table) {
        assertThatThrownBy(() -> read("f.json", table)).hasMessageContaining("seems to wrap the documents");
    }

    @Test
    void aTableWithinARowGetsANote() throws IOException {
        read("f.json", "[{'id':1,'columns':['sku','name'],'values':[['A','Desk'],['B','Lamp']]}]");
        assertThat(notes).singleElement().asString().contains("'values' holds lists within a list");
    }

    @Test
    void equalRowsStayApartAndKeepTheirIdsWhenARowAboveBecomesTwo() throws IOException {
        read("f.jsonl", "{'n':1}\n{'n':2}{'n':3}\n{'n':1}\n{'n':1}");
        List<String> before = List.copyOf(ids);
        read("f.jsonl", "{'n':1}\n{'n':2}\n{'n':3}\n{'n':1}\n{'n':1}");
        assertThat(ids).hasSize(5).doesNotHaveDuplicates().containsAll(before);
    }

    @Test
    void equalRowsStayApartWhenTooManyRepeatToCount() throws IOException {
        String once =
                IntStream.range(0, 210_000).mapToObj(n -> "{'n':" + n + "}\n").collect(joining());
        read("f.jsonl", once.repeat(3));
        assertThat(new HashSet<>(ids).size()).isEqualTo(630_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            LONG    | {'v':{'w':'012345'}}         | false
            LONG    | {'v':[{'w':[7,' 012345']}]}  | false
            LONG    | {'v.w':'+49'}                | false
            DATE    | {'v':{'w':'20260203'}}       | false
            DATE    | {'v':{'w':1770000000}}       | false
            DATE    | {'v':{'w':1770000000.25}}    | false
            DATE    | {'v':{'w':1.77E9}}           | false
            DATE    | {'v':{'w':946684800000}}     | true
            DOUBLE  | {'v':{'w':123456789012345679}} | false
            DOUBLE  | {'v':{'w':4006381333931}}    | true
            FLOAT   | {'v':{'w':'4006381333931'}}  | false
            FLOAT   | {'v':{'w':123456789}}        | true
            DOUBLE  | {'v':{'w':12E3,'x':'0123'}}  | true
            KEYWORD | {'v':{'w':'012345'}}         | true
            """)
    void aValueOfJsonThatTheIndexWouldMisreadIsRejected(FieldType type, String row, boolean loads) throws IOException {
        mapped = Map.of("v.w", Field.of(type));
        read("f.jsonl", "{'id':1}\n{'id':2," + row.substring(1));
        assertThat(rows.getLast()).startsWith(loads ? "{'id':2" : "line 2: the index maps 'v.w' as");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            KEYWORD | 8          | 8.5    | {'id':1,'v':'8'}
            LONG    | 012345     | 7      | line 2: the index maps 'v' as long, and '012345' would lose
            DOUBLE  | 1.299      | 2.450  | line 2: the index maps 'v' as double, and '1.299' has a mark
            DOUBLE  | 1.299      | 2.5    | {'id':1,'v':1.299}
            DOUBLE  | 24,50      | ask us | {'id':1,'v':24.50}
            BOOLEAN | TRUE       | maybe  | {'id':1,'v':true}
            DATE    | 20260203   | 2026   | line 2: the index maps 'v' as date, and '20260203' would be
            DATE    | 20260203120000 | 2026 | line 2: the index maps 'v' as date
            LONG    | 12E3       | 7      | line 2: the index maps 'v' as long
            DATE    | 2026       | 2027   | {'id':1,'v':'2026'}
            """)
    void aCellIsTypedByTheIndexOrRejected(FieldType type, String cell, String other, String row) throws IOException {
        mapped = Map.of("v", Field.of(type));
        read("f.csv", "id;v\n1;" + cell + "\n2;" + other + "\n");
        assertThat(rows.getFirst()).startsWith(row);
    }

    @Test
    void aNumberThatIsAnObjectInOtherRowsIsDeclared() throws IOException {
        assertThat(read("f.jsonl", "{'price':24.5}\n{'price':{'amount':1}}").fields())
                .containsEntry("price", Field.of(FieldType.DOUBLE));
    }

    @Test
    void aCellTooManyIsFoundBeforeAnEmptyLastOne() throws IOException {
        String file = "id,price,note\nA,12,new\nB,24,50,\nC,14,\n";
        for (String saved : List.of(file, file.replace("\n", ",\n"))) {
            read("f.csv", saved);
            assertThat(ids).containsExactly("A", "C");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            f.csv   | id;v;price/A;12,10;24.50/B;12,1;9.90      | 'v' is loaded as text
            f.csv   | id;v/A;12,10/B;12,1                       | 'v' is loaded as numbers with decimal commas
            f.csv   | id,v/A,9/B,NULL/C,NULL/D,NULL             | 'v' is loaded as text
            f.jsonl | {'id':1,'v':'9.50'}/{'id':2,'v':'120.00'} | 'v' is loaded as text
            f.jsonl | {'id':1,'v':'-'}/{'id':2,'v':'120.50'}    | 'v' is loaded as text
            """)
    void aNoteSaysHowDoubtfulNumbersWereRead(String name, String lines, String note) throws IOException {
        read(name, lines.replace('/', '\n'));
        assertThat(notes).anyMatch(text -> text.contains(note));
    }

    @Test
    void joinedExportsLoadLikeOneUnlessTheirColumnsDiffer() throws IOException {
        read("f.csv", "\uFEFF\uFEFFid,price\r\nA,1.5\r\n\uFEFF'id','price'\r\nB,3\r\n");
        assertThat(rows).containsExactly("{'id':'A','price':1.5}", "{'id':'B','price':3.0}");
        assertThatThrownBy(() -> read("f.csv", "id,title\nA,Pot\ntitle,id\nPan,B\n"))
                .hasMessageContaining("line 3 has the header's names in another order");
    }

    @Test
    void aHeaderMayLeaveItsLastColumnsUnnamed() throws IOException {
        read("f.csv", "id,title,color,\nA,Pot,red,sale\nB,Pan,blue,new\n");
        assertThat(rows.getFirst()).isEqualTo("{'id':'A','title':'Pot','color':'red','column_4':'sale'}");
        assertThatThrownBy(() -> read("f.csv", "id,title,,\npot,Pot,red,sale\npan,Pan,blue,new\n"))
                .hasMessageContaining("--header-line");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id,name,note/1,'Nordic shelf,a/2,Lamp/3,Pipe 5',c/4,Desk,d         | seems to swallow the rows
            id,name,stock,price/1,Desk,3,10/id,name,price,weight/2,Lamp,40,2   | line 3 looks like another header
            """)
    void rowsThatWouldLandInOtherCellsStopTheLoad(String lines, String reason) {
        assertThatThrownBy(() -> read("f.csv", lines.replace('/', '\n'))).hasMessageContaining(reason);
    }

    @Test
    void aTotalWithNoGapIsOneOnlyInTheLastRow() throws IOException {
        read("f.csv", "id,stock\nTotal,3.5\nShell,4\nTotal,7.5\n");
        assertThat(rows)
                .containsExactly(
                        "{'id':'Total','stock':3.5}",
                        "{'id':'Shell','stock':4.0}",
                        "line 4: it looks like a row of totals");
    }

    @Test
    void aSemicolonThatSplitsAsEvenlyAsTheCommaIsTheDelimiter() throws IOException {
        read("f.csv", "id;Preis, netto\n1;24,50\n");
        assertThat(rows).containsExactly("{'id':1,'Preis, netto':24.50}");
    }

    @Test
    void aSemicolonIsFoundToBeTheDelimiterBelowATitle() throws IOException {
        read("f.csv", "Sortiment\nid;Preis, netto\n1;24,50\n2;3,50\n");
        assertThat(rows).containsExactly("{'id':1,'Preis, netto':24.50}", "{'id':2,'Preis, netto':3.50}");
    }

    @Test
    void oneRaggedRowDoesNotMakeABarInTheCellsTheDelimiter() throws IOException {
        read("f.csv", "name,category\nPot,Home|Garden\nPan, small,Home|Garden\nLid,Home|Garden\n");
        assertThat(rows).hasSize(3).startsWith("{'name':'Pot','category':'Home|Garden'}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {", | 1", ", | 3", "; , 1", "; , 3", ", ; 2"})
    void raggedRowsDoNotMakeADelimiterOfAnyCharacterInALongList(String delimiter, String within, int ragged)
            throws IOException {
        String tags = String.join(within, "kitchen", "pots", "steel", "sale");
        String file =
                "id#name#tags\n" + ("1#Pot#" + tags + "\n").repeat(9) + ("2#Pan# large#" + tags + "\n").repeat(ragged);
        for (String title : List.of("", "Spring catalog\n")) {
            read("f.csv", title + file.replace("#", delimiter));
            assertThat(rows).hasSize(9 + ragged).startsWith("{'id':1,'name':'Pot','tags':'" + tags + "'}");
            assertThat(ids).hasSize(9);
        }
    }

    @Test
    void aTitleWithACommaIsNoHeaderAboveDecimalCommas() throws IOException {
        for (String header : List.of("id;name;price", "id;name;price, net")) {
            read("f.csv", "Catalog, spring\n" + header + "\n1;Pot;24,50\n2;Pan, large;3,50\n3;Lid;1,50\n");
            assertThat(ids).containsExactly("1", "2", "3");
        }
    }

    @Test
    void aTabThatOnlyPadsIsNoDelimiter() throws IOException {
        for (String row : List.of("%s,%s,%s\t\n", "%s\t,%s,%s\n", "%s;\t%s;%s\n", "%s|\t%s|\t%s\n")) {
            read("f.csv", row.formatted("id", "name", "price") + row.formatted("A", "Pot", "2"));
            assertThat(ids).containsExactly("A");
        }
    }

    @Test
    void aSecondHeaderMayHaveDigitsInItsNames() {
        for (String second : List.of("brand,id,name,image2", "ID,Name,Colour,Image2", "code,name,colour,image1")) {
            assertThatThrownBy(() -> read("f.csv", "id,name,colour,image1\nA,Desk,blue,a.jpg\n" + second))
                    .hasMessageContaining("line 3 looks like another header");
        }
    }

    @Test
    void flagsThatRepeatTheirColumnsNamesMakeNoHeader() throws IOException {
        read("f.csv", "id,New,Sale,price\nA0,new,sale,3\nA1,new,sale,\n");
        assertThat(ids).containsExactly("A0", "A1");
    }

    @Test
    void aTabBeatsMoreCommas() throws IOException {
        read("f.tsv", "id\tsize (l, w, h)\nA\t1, 20, 30\n");
        assertThat(rows).containsExactly("{'id':'A','size (l, w, h)':'1, 20, 30'}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ean,id,title,price   | 0
            ID,Title,Stock,Price | 0
            id,title,stock,ean   | 2
            """)
    void anotherHeaderStopsTheLoad(String second, int headerLine) throws IOException {
        Path path = Files.writeString(folder.resolve("f.csv"), "Export\nid,title,price,stock\nA,Pot,1.5,2\n" + second);
        ReadOptions options = new ReadOptions(null, UTF_8, null, headerLine, ReadOptions.Quotes.CHECKED);
        assertThatThrownBy(() -> new DocumentFile(path, options).read(this))
                .hasMessageContaining("line 4 looks like another header");
    }

    @Test
    void theTitleOfASecondExportIsNoProduct() throws IOException {
        read("f.csv", "Monday,,\nid,title,price\n1,Pot,2\n2,,\nTuesday,,\nid,title,price\n3,Pan,4\n");
        assertThat(ids).containsExactly("1", "2", "3");
        assertThat(rows).contains("{'id':2}", "line 5: it looks like a title above a repeated header");
    }

    @Test
    void aLongCodeLoadsOnlyIntoAFieldThatKeepsIt() throws IOException {
        mapped = Map.of("kept", Field.DYNAMIC_DOUBLE, "rounded", Field.of(FieldType.DOUBLE));
        read("f.csv", "id,kept,rounded\nA,123456789012345679,1\nB,1,123456789012345679\n");
        assertThat(ids).containsExactly("A");
    }

    @Test
    void aPageMayHaveLinksOrASizeAndAProductToo() throws IOException {
        read("f.jsonl", """
                {'page':1,'links':[{'rel':'next'}],'data':[{'id':1}]}
                {'page':1,'size':2,'total_results':4,'products':[{'id':1}]}
                {'content':[{'id':1}],'totalElements':4,'totalPages':2,'number':0,'last':false}
                {'size':'XL','variants':[{'n':1}]}""");
        assertThat(rows).hasSize(4).endsWith("{'size':'XL','variants':[{'n':1}]}");
        assertThat(ids).hasSize(1);
    }

    @Test
    void aRowThatResemblesTheHeaderLoadsOnceTheHeaderIsNamed() throws IOException {
        Path path = Files.writeString(folder.resolve("f.csv"), "name,type,description\nname,text,description\n");
        new DocumentFile(path, new ReadOptions(null, UTF_8, null, 1, ReadOptions.Quotes.CHECKED)).read(this);
        assertThat(rows).containsExactly("{'name':'name','type':'text','description':'description'}");
    }

    @Test
    void anOrderWithAStatusIsADocument() throws IOException {
        read("f.jsonl", "{'status':'shipped','items':[{'n':1}]}\n{'message':'late','errors':[{'n':2}]}");
        assertThat(ids).hasSize(2);
    }

    @Test
    void aPageWithAStatusIsNoProduct() throws IOException {
        read(
                "f.jsonl",
                "{'data':[{'id':1}],'status':'ok'}\n{'status':'ok','page':2,'products':[{'id':2}]}\n{'success':true,'items':[{'id':3}]}");
        assertThat(ids).isEmpty();
    }

    @Test
    void aDryRunRejectsACodeThatADynamicFieldCannotHold() {
        Mapping real = new Mapping("shop", 0, Map.of("code", Field.DYNAMIC_DOUBLE));
        Map<String, Field> told = MappingJson.parseWhole(MappingJson.renderWhole(real));
        PrintWriter out = new PrintWriter(Writer.nullWriter());
        List<Write> row = List.of(Write.upsert("shop", "b", "{\"code\":\"89490200001234567891\"}"));
        assertThat(new DryRun(real, out).apply(row).join().rejected()).hasSize(1);

        assertThat(new DryRun(new Mapping("shop", 0, told), out)
                        .apply(row)
                        .join()
                        .rejected())
                .as("rejected by the dry run")
                .hasSize(1);
    }

    @Test
    void pagesAndTotalsAreNoProducts() throws IOException {
        read("f.jsonl", "{'page':1,'total':2,'products':[{'id':1}]}\n{'order':7,'lines':[{'id':1}]}");
        assertThat(rows.getFirst()).startsWith("line 1: it only wraps a list");
        assertThat(ids).hasSize(1);
        read("f.csv", "id;title;price\nA;Topf;12\nSumme;;12\n");
        assertThat(ids).containsExactly("A");
    }

    @Override
    public void superseded(long line, String id) {
        rows.add("supersedes " + id);
    }

    @Test
    void aRowReplacesTheDocumentThatAnEarlierReleaseMadeOfIt() throws IOException {
        mapped = Map.of("price", Field.DYNAMIC_DOUBLE);
        read("f.csv", "price\n24\n24.5\n");
        assertThat(rows).hasSize(4).startsWith("{'price':24.0}", superseding(1, "{'price':24.0}"), "{'price':24.5}");
    }

    private static String superseding(long row, String document) {
        MessageDigest former = Bytes.newSha256();
        former.update("f.csv".getBytes(UTF_8));
        former.update(ByteBuffer.allocate(Long.BYTES).putLong(0, row));
        byte[] digest = former.digest(document.replace('\'', '"').getBytes(UTF_8));
        return "supersedes " + Base64.getUrlEncoder().encodeToString(Arrays.copyOf(digest, 15));
    }

    @Test
    void rowsReplaceAnEarlierReleasesDocumentsEvenIfItReadARowThatIsLeftOutNow() throws IOException {
        mapped = Map.of("article", Field.DYNAMIC_TEXT, "stock", Field.DYNAMIC_DOUBLE);
        read("f.csv", "article,stock\n1000,1\n1001,2\nTotal,3.0\n");
        assertThat(rows).contains(superseding(2, "{'article':'1001','stock':2.0}"));

        mapped = Map.of("name", Field.DYNAMIC_TEXT, "stock", Field.DYNAMIC_TEXT);
        read("f.csv", "\uFEFFname,stock\nPot,1\n\uFEFFname,stock\nPan,2\n");
        assertThat(rows)
                .contains(superseding(1, "{'name':'Pot','stock':'1'}"), superseding(3, "{'name':'Pan','stock':'2'}"));
    }

    @Test
    void oneStrayDelimiterMakesNoColumn() throws IOException {
        read("f.csv", "id,name,price,\nA,Pot,1,\nB,Lamp, small,2\nC,Pan,3,\n");
        assertThat(ids).containsExactly("A", "C");
    }

    @Test
    void aListIsNoFractionInAFieldOfWholeNumbers() throws IOException {
        mapped = Map.of("v", Field.DYNAMIC_LONG);
        read("f.csv", "id;price;v\nA;24.50;12,10\nB;9.90;5\n");
        assertThat(ids).containsExactly("B");
    }

    @Test
    void aDocumentMayHaveAListWithANameOfPaging() throws IOException {
        read("f.jsonl", "{'title':'Home','links':[{'to':'a'}]}\n{'title':'Shop','pages':[{'n':1}]}");
        assertThat(ids).hasSize(2);
    }

    @Test
    void anActionIsNoDocument() throws IOException {
        read("f.ndjson", "{'index':{'_id':'2'}}\n{'index':{'_id':'3'}}\n");
        assertThat(ids).isEmpty();
    }

    @Test
    void aFieldNamedIdMayHoldAnythingBesideAReservedId() throws IOException {
        read("f.json", "{'_source':{'id':{'shop':7}},'_id':'a'}\n{'_source':{'id':[1]}}");
        assertThat(ids).containsExactly("a");
    }

    @Test
    void aCellOfTsvMayStartWithAQuotedWord() throws IOException {
        read("f.tsv", "id\ttitle\nA\t'Nordic' pine shelf\nB\tLamp\n");
        assertThat(ids).containsExactly("A", "B");
        assertThat(rows.getFirst()).contains("\\'Nordic\\' pine shelf");
        assertThat(notes).singleElement().asString().contains("quotes are loaded as text");
    }

    @Test
    void aCellOfTsvMayStartWithAQuotedWordFarDownAndAmongCommas() throws IOException {
        read("f.txt", "id\ttitle\n" + "A\tLamp, 24' tall\n".repeat(20_000) + "B\t'Nordic', pine");
        assertThat(ids).hasSize(20_001);
        assertThat(rows.getLast()).contains("\\'Nordic\\', pine");
    }

    @Test
    void aQuotedWordInTsvIsRefusedBesideACellThatQuotesMayEnclose() {
        for (String cell : List.of("'Lamp'", "'A ''tall'' lamp' ", "'Two\nlines'", "''")) {
            assertThatThrownBy(() -> read("f.tsv", "id\ttitle\nA\t'Nordic' pine shelf\nB\t" + cell + "\n"))
                    .hasMessageContaining("--quotes text");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST _bulk/{'index':{'_id':'a'}}/{'n':1}                     | 2
            {'index':{'_id':'a'}/{'n':1}/{'index':{'_id':'b'}}/{'n':2}   | 3
            {'n':1}/{'create':{'_id':'b'}}/{'n':2}                       | 2
            """)
    void aBulkBodyThatStartsWronglyIsNotLoadedWithoutItsIds(String lines, int action) {
        assertThatThrownBy(() -> read("f.ndjson", lines.replace('/', '\n')))
                .hasMessageContaining("line " + action + " is an action of _bulk");
    }

    @Test
    void aRowWithAnIdMayHaveAFieldThatIsNamedLikeAnAction() throws IOException {
        read("f.jsonl", "{'id':1}\n{'id':2,'index':{'page':7}}");
        assertThat(ids).containsExactly("1", "2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            , | 'Nordic shelf, pine,10 | TV 55',899
            ; | 'Nordic shelf;10       | TV; 55';899
            , | 'Nordic shelf,10       | TV,55'
            """)
    void aStrayQuoteIsFoundWhateverStandsBesideTheQuotes(String mark, String opening, String closing) {
        String file = "id,title,price\n1,%s\n2,Pot,5\n3,Pan,6\n4,Lid,7\n5,%s\n6,Jar,8\n".replace(",", mark);
        assertThatThrownBy(() -> read("f.csv", file.formatted(opening, closing)))
                .hasMessageContaining("line 2 seems to swallow");
    }

    @Test
    void proseOfSeveralLinesIsNoStrayQuote() throws IOException {
        read("f.csv", "id,text,price\n1,'Oak desk\nWide, deep, low\nOiled, waxed\nRed, blue, green\nNew\nBuy it',5\n");
        assertThat(ids).containsExactly("1");
    }

    @Test
    void theLabelOfTotalsMayFollowEmptyCells() throws IOException {
        read("f.csv", "sku,title,price\nA1,Pot,5\nA2,Total,6\n,Total,11\n");
        assertThat(rows).hasSize(3).last().isEqualTo("line 4: it looks like a row of totals");
        assertThat(ids).hasSize(2);
    }

    @Test
    void fieldsBesideASourceAreNotDroppedInSilence() throws IOException {
        read("f.jsonl", "{'title':'Pot','_source':{'feed':'a'}}\n{'_id':'b','_source':{},'sort':[1],'fields':{}}");
        assertThat(ids).containsExactly("b");
        assertThat(rows.getFirst()).contains("'title' beside it would be lost");
    }

    @Test
    void idsThatWereSavedAsDecimalsGetANote() throws IOException {
        read("f.csv", "id,title\n1.0,Pot\n2.0,Pan\n");
        assertThat(ids).containsExactly("1.0", "2.0");
        assertThat(notes).singleElement().asString().contains("1.0 and 1 are two ids");
    }
}

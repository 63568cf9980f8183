package dev.shardlog.objectstore;

import dev.shardlog.host.HttpServer.Reply;
import java.io.ByteArrayInputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;

/** Writes S3's XML answers, and reads its one XML request. */
final class Xml {
    /** The body of DeleteObjects. */
    record Deletion(List<String> keys, boolean quiet) {}

    private interface Step {
        void run() throws XMLStreamException;
    }

    private final XMLStreamWriter writer;

    private Xml(XMLStreamWriter writer) {
        this.writer = writer;
    }

    static Reply reply(int status, String root, Consumer<Xml> contents) {
        StringWriter text = new StringWriter();
        write(() -> {
            Xml xml = new Xml(XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text));
            xml.writer.writeStartDocument();
            xml.element(root, contents);
            xml.writer.close();
        });
        return Reply.of(status, "application/xml", text.toString().getBytes(StandardCharsets.UTF_8));
    }

    Xml element(String name, Consumer<Xml> contents) {
        write(() -> {
            writer.writeStartElement(name);
            contents.accept(this);
            writer.writeEndElement();
        });
        return this;
    }

    Xml text(String name, @Nullable Object value) {
        return element(name, inside -> write(() -> writer.writeCharacters(String.valueOf(value))));
    }

    private static void write(Step step) {
        try {
            step.run();
        } catch (XMLStreamException inMemory) {
            throw new IllegalStateException(inMemory);
        }
    }

    static Deletion readDeletion(byte[] body) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<String> keys = new ArrayList<>();
        boolean quiet = false;
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(body));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT) {
                    switch (reader.getLocalName()) {
                        case "Key" -> keys.add(reader.getElementText());
                        case "Quiet" -> quiet = Boolean.parseBoolean(reader.getElementText());
                        case "Delete", "Object" -> {}
                        default -> throw Refusal.notImplemented("the element " + reader.getLocalName());
                    }
                }
            }
        } catch (XMLStreamException malformed) {
            throw new Refusal(400, "MalformedXML", "malformed XML: " + malformed.getMessage());
        }
        return new Deletion(keys, quiet);
    }
}

package dev.shardlog.cli.levels;

import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.Pins;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds what the product sends and stores, so that nobody has to keep a list. */
final class Product {
    private static final List<String> MODULES =
            List.of("core", "search", "client", "backends", "roles", "tools/recovery", "tools/node");
    private static final String SOURCES = "/src/main/java/";
    private static final Set<String> DECODERS = Set.of(
            "dev/shardlog/runtime/Wire.decode",
            "dev/shardlog/host/Frames$Frame.step",
            "dev/shardlog/host/Frames$Frame.body");
    private static final Pattern DRAWING = Pattern.compile("(?s)<pre>(.*?)</pre>");

    /** Every request, and every type that is named where bytes are decoded. */
    final Set<Class<?>> roots = new HashSet<>();

    /** The classes that decode a type which they are given. */
    final Set<String> carriers = new TreeSet<>();

    /** The lines in comments that draw a layout, with single spaces. */
    final Set<String> drawings = new TreeSet<>();

    Product() throws IOException, ReflectiveOperationException {
        for (Path source : sources()) {
            DRAWING.matcher(Files.readString(source))
                    .results()
                    .flatMap(drawing -> drawing.group(1).lines())
                    .filter(line -> line.indexOf('|') != line.lastIndexOf('|'))
                    .forEach(line ->
                            drawings.add(line.replaceAll("^\\s*\\*|\\s+", " ").strip()));
            String path = source.toString();
            String name = path.substring(path.indexOf(SOURCES) + SOURCES.length(), path.length() - ".java".length());
            if (!name.endsWith("package-info")) {
                for (Class<?> type : Class.forName(name.replace('/', '.'), false, Product.class.getClassLoader())
                        .getNestMembers()) {
                    scan(type);
                }
            }
        }
    }

    private static List<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        for (String module : MODULES) {
            try (Stream<Path> files = Files.walk(Pins.CHECKOUT.resolve(module))) {
                files.filter(file -> file.toString().contains(SOURCES)
                                && file.toString().endsWith(".java"))
                        .forEach(sources::add);
            }
        }
        return sources;
    }

    private void scan(Class<?> type) throws IOException, ReflectiveOperationException {
        if (type.isRecord() && Request.class.isAssignableFrom(type)) {
            roots.add(type);
        }
        try (InputStream in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            ClassModel model = ClassFile.of().parse(in.readAllBytes());
            for (MethodModel method : model.methods()) {
                for (CodeModel code : method.code().stream().toList()) {
                    scan(type, code);
                }
            }
        }
    }

    private void scan(Class<?> type, CodeModel code) throws ReflectiveOperationException {
        Instruction before = null;
        for (CodeElement element : code) {
            if (element instanceof InvokeInstruction call
                    && DECODERS.contains(
                            call.owner().asInternalName() + "." + call.name().stringValue())) {
                if (before instanceof ConstantInstruction constant
                        && constant.constantValue() instanceof ClassDesc named) {
                    Class<?> decoded =
                            named.resolveConstantDesc(MethodHandles.privateLookupIn(type, MethodHandles.lookup()));
                    if (decoded.getPackageName().startsWith("dev.shardlog")) {
                        roots.add(decoded);
                    }
                } else {
                    carriers.add(type.getNestHost().getSimpleName());
                }
            }
            before = element instanceof Instruction instruction ? instruction : before;
        }
    }
}

package dev.shardlog.runtime;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;

/**
 * Makes a class for the {@link CompactForm} of a record, with the code that one would write by hand:
 *
 * <pre>
 * write:  out.number(bucket.documents()); forms[1].write(out, bucket.key());
 * read:   return new Bucket(in.number(), (Key) forms[1].read(in));
 * </pre>
 *
 * Method handles are as quick only after the optimising compiler has been at them, which on a lightly loaded node is never.
 */
final class RecordForms {
    /** The names, in {@link CompactOutput} and {@link CompactInput}, of the methods for primitives. */
    private static final Map<Class<?>, String> PRIMITIVES = Map.of(
            boolean.class,
            "truth",
            int.class,
            "integer",
            long.class,
            "number",
            float.class,
            "single",
            double.class,
            "real");

    private static final ClassDesc FORM = descOf(CompactForm.class);
    private static final ClassDesc OUTPUT = descOf(CompactOutput.class);
    private static final ClassDesc INPUT = descOf(CompactInput.class);
    private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, OUTPUT, CD_Object);
    private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, INPUT);
    private static final String FORMS = "forms";

    /** Messages share many of their records, and so the compiled code of those. */
    private static final ClassValue<Class<?>> CLASSES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
            return define(type, Integer.MAX_VALUE);
        }
    };

    private final ClassDesc record;
    private final ClassDesc made;
    private final RecordComponent[] components;
    private final int level;

    private RecordForms(Class<?> type, int level) {
        this.level = level;
        this.record = descOf(type);
        this.made = ClassDesc.of(type.getName() + "$Form");
        this.components = type.getRecordComponents();
    }

    /** @param forms for each component that is no primitive. They may be filled in later, but before the first use */
    static CompactForm of(Class<?> type, int level, CompactForm[] forms) throws ReflectiveOperationException {
        boolean whole = Arrays.stream(type.getRecordComponents()).allMatch(each -> Gates.since(each) <= level);
        Class<?> made = whole ? CLASSES.get(type) : define(type, level);
        return (CompactForm) made.getConstructor(CompactForm[].class).newInstance((Object) forms);
    }

    private static Class<?> define(Class<?> type, int level) {
        try {
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(
                            new RecordForms(type, level).classFile(), true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass();
        } catch (IllegalAccessException hidden) {
            throw new IllegalArgumentException(type + " has no compact form", hidden);
        }
    }

    static boolean isPrimitive(Class<?> type) {
        return PRIMITIVES.containsKey(type);
    }

    private byte[] classFile() {
        return ClassFile.of()
                .build(
                        made,
                        form -> form.withSuperclass(FORM)
                                .withField(FORMS, FORM.arrayType(), ClassFile.ACC_PRIVATE | ClassFile.ACC_FINAL)
                                .withMethodBody(
                                        INIT_NAME,
                                        MethodTypeDesc.of(CD_void, FORM.arrayType()),
                                        ClassFile.ACC_PUBLIC,
                                        this::construct)
                                .withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, this::write)
                                .withMethodBody("read", READ, ClassFile.ACC_PUBLIC, this::read));
    }

    private void construct(CodeBuilder code) {
        code.aload(0).invokespecial(FORM, INIT_NAME, MTD_void);
        code.aload(0).aload(1).putfield(made, FORMS, FORM.arrayType()).return_();
    }

    private void write(CodeBuilder code) {
        code.aload(2).checkcast(record).astore(2);
        for (int i = 0; i < components.length; i++) {
            Class<?> type = components[i].getType();
            if (Gates.since(components[i]) > level) {
                continue;
            }
            if (!isPrimitive(type)) {
                loadForm(code, i);
            }
            code.aload(1).aload(2).invokevirtual(record, components[i].getName(), MethodTypeDesc.of(descOf(type)));
            if (isPrimitive(type)) {
                code.invokevirtual(OUTPUT, methodFor(type), MethodTypeDesc.of(CD_void, descOf(type)));
            } else {
                code.invokevirtual(FORM, "write", WRITE);
            }
        }
        code.return_();
    }

    private void read(CodeBuilder code) {
        code.new_(record).dup();
        for (int i = 0; i < components.length; i++) {
            Class<?> type = components[i].getType();
            if (isPrimitive(type) && Gates.since(components[i]) > level) {
                code.iconst_0().conversion(TypeKind.INT, TypeKind.from(type).asLoadable());
            } else if (isPrimitive(type)) {
                code.aload(1).invokevirtual(INPUT, methodFor(type), MethodTypeDesc.of(descOf(type)));
            } else {
                loadForm(code, i).aload(1).invokevirtual(FORM, "read", READ).checkcast(descOf(type));
            }
        }
        ClassDesc[] parameters =
                Arrays.stream(components).map(each -> descOf(each.getType())).toArray(ClassDesc[]::new);
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters))
                .areturn();
    }

    private CodeBuilder loadForm(CodeBuilder code, int component) {
        return code.aload(0)
                .getfield(made, FORMS, FORM.arrayType())
                .loadConstant(component)
                .aaload();
    }

    private static String methodFor(Class<?> primitive) {
        return requireNonNull(PRIMITIVES.get(primitive));
    }

    private static ClassDesc descOf(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}

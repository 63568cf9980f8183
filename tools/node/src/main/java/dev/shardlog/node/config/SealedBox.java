package dev.shardlog.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts a few bytes for the holders of the nodes' secret, with AES-GCM. While that secret is being changed, there is a box for each.
 *
 * <pre>
 * | length: 4 | nonce: 12 | ciphertext and tag | ...     for each secret
 * </pre>
 */
public record SealedBox(Secrets secrets) {
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final String HMAC = "HmacSHA256";

    private List<String> known() {
        return Stream.concat(Stream.of(secrets), Stream.ofNullable(secrets.also()))
                .map(Secrets::secret)
                .distinct()
                .toList();
    }

    public byte[] seal(byte[] plain) {
        int boxBytes = NONCE_BYTES + plain.length + TAG_BITS / Byte.SIZE;
        ByteBuffer out = ByteBuffer.allocate(known().size() * (Integer.BYTES + boxBytes));
        for (String secret : known()) {
            byte[] nonce = new byte[NONCE_BYTES];
            new SecureRandom().nextBytes(nonce);
            out.putInt(boxBytes)
                    .put(nonce)
                    .put(run(Cipher.ENCRYPT_MODE, secret, nonce, plain).orElseThrow());
        }
        return out.array();
    }

    /** Empty unless one of these secrets has sealed it. */
    public Optional<byte[]> unseal(byte[] sealed) {
        return known().stream()
                .flatMap(secret -> unseal(sealed, secret).stream())
                .findFirst();
    }

    /** Whether these secrets have sealed it, and no other. */
    public boolean isCurrent(byte[] sealed) {
        return boxesIn(sealed).size() == known().size()
                && known().stream().allMatch(secret -> unseal(sealed, secret).isPresent());
    }

    private static Optional<byte[]> unseal(byte[] sealed, String secret) {
        return boxesIn(sealed).stream()
                .flatMap(box -> run(
                        Cipher.DECRYPT_MODE,
                        secret,
                        Arrays.copyOf(box, NONCE_BYTES),
                        Arrays.copyOfRange(box, NONCE_BYTES, box.length))
                        .stream())
                .findFirst();
    }

    private static List<byte[]> boxesIn(byte[] sealed) {
        List<byte[]> boxes = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(sealed); in.hasRemaining(); ) {
            boxes.add(new byte[in.getInt()]);
            in.get(boxes.getLast());
        }
        return boxes;
    }

    private static Optional<byte[]> run(int mode, String secret, byte[] nonce, byte[] input) {
        try {
            Mac derivation = Mac.getInstance(HMAC);
            derivation.init(new SecretKeySpec(secret.getBytes(UTF_8), HMAC));
            byte[] key = derivation.doFinal("shardlog sealed box".getBytes(UTF_8));
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
            return Optional.of(cipher.doFinal(input));
        } catch (AEADBadTagException ofAnotherSecret) {
            return Optional.empty();
        } catch (GeneralSecurityException lacking) {
            throw new IllegalStateException(lacking);
        }
    }
}

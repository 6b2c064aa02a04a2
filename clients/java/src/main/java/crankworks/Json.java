package crankworks;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** JSON as nodes read and write it: integers are exact, and bytes are arrays of numbers. */
final class Json {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          // Or a misspelled amount would be read as zero.
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .addModule(
              new SimpleModule()
                  .addSerializer(byte[].class, new BytesAsNumbers())
                  .addDeserializer(byte[].class, new NumbersAsBytes())
                  .addKeyDeserializer(Byte.class, new ExactKeys(Byte.class))
                  .addKeyDeserializer(Float.class, new ExactKeys(Float.class))
                  .addKeyDeserializer(Double.class, new ExactKeys(Double.class)))
          .build();

  static {
    MAPPER
        .coercionConfigFor(LogicalType.Boolean)
        .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail);
    // Text would be made into these unchecked.
    for (var type : List.of(Byte.class, byte.class, Float.class, float.class, Double.class, double.class)) {
      MAPPER.coercionConfigFor(type).setCoercion(CoercionInputShape.String, CoercionAction.Fail);
    }
  }

  private Json() {}

  /** Jackson's own bytes would have an emoji as twelve. Half of a pair stays an escape, which a node refuses. */
  static byte[] write(Object value) {
    try {
      String text = MAPPER.writeValueAsString(value);
      boolean isWhole = StandardCharsets.UTF_8.newEncoder().canEncode(text);
      return isWhole ? text.getBytes(StandardCharsets.UTF_8) : MAPPER.writeValueAsBytes(value);
    } catch (IOException error) {
      throw new IllegalArgumentException(error.getMessage(), error);
    }
  }

  /** Reads what a node has said. Anything else leaves the attempt unanswered. */
  static JsonNode parse(byte[] text) throws Setback {
    try {
      JsonNode members = MAPPER.readTree(text);
      if (members.isObject()) {
        return members;
      }
    } catch (IOException notJson) {
      // It is reported like JSON of the wrong kind.
    }
    String start = new String(text, 0, Math.min(text.length, 200), StandardCharsets.UTF_8);
    throw new Setback(Problem.unanswered("this is no answer of a node's: " + start));
  }

  /** An actor's value, unless JSON could not hold it or the type would alter it. */
  static <T> T convert(JsonNode value, String cborHex, Class<T> type) {
    if (cborHex != null) {
      throw new IllegalArgumentException("JSON cannot hold this value; it is in resultCbor or cborHex");
    }
    try {
      return MAPPER.readValue(new ExactParser(MAPPER.treeAsTokens(value)), type);
    } catch (JsonProcessingException error) {
      throw new IllegalArgumentException(error.getOriginalMessage(), error);
    } catch (IOException never) {
      throw new IllegalStateException(never);
    }
  }

  /** Reads a map's keys as exactly as its values. */
  private static final class ExactKeys extends KeyDeserializer {
    private final Class<? extends Number> type;

    ExactKeys(Class<? extends Number> type) {
      this.type = type;
    }

    @Override
    public Object deserializeKey(String key, DeserializationContext context) throws IOException {
      JsonNode number = MAPPER.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(key);
      return number.isNumber() ? convert(number, null, type) : context.handleWeirdKey(type, key, "it is no number");
    }
  }

  /** In an array of bytes, one above 127 keeps its bits, as is usual in Java. */
  private static final class NumbersAsBytes extends JsonDeserializer<byte[]> {
    @Override
    public byte[] deserialize(JsonParser in, DeserializationContext context) throws IOException {
      int[] numbers = context.readValue(in, int[].class);
      byte[] bytes = new byte[numbers.length];
      for (int at = 0; at < bytes.length; at++) {
        if (numbers[at] < Byte.MIN_VALUE || numbers[at] > 0xff) {
          return context.reportInputMismatch(this, "%d does not fit a byte", numbers[at]);
        }
        bytes[at] = (byte) numbers[at];
      }
      return bytes;
    }
  }

  private static final class BytesAsNumbers extends JsonSerializer<byte[]> {
    @Override
    public void serialize(byte[] bytes, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      out.writeStartArray();
      for (byte each : bytes) {
        out.writeNumber(Byte.toUnsignedInt(each));
      }
      out.writeEndArray();
    }
  }
}

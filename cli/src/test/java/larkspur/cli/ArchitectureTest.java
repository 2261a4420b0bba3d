package larkspur.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.conditions.ArchConditions.accessTargetWhere;
import static com.tngtech.archunit.lang.conditions.ArchConditions.dependOnClassesThat;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchCondition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import larkspur.platform.PeriodicJobs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lines between modules. They are what lets the same code run in a deterministic simulation. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("larkspur");

    private static final ArchCondition<JavaClass> USE_SOCKETS = usesClass(
            "use sockets",
            "java\\.net\\.(\\w*Socket|URL|InetAddress|http\\..*)|java\\.nio\\.channels\\..*|io\\.netty\\.(channel|bootstrap)\\..*");

    private static final ArchCondition<JavaClass> USE_FILES = usesClass(
                    "use files",
                    "java\\.io\\.(File.*|RandomAccessFile)|java\\.nio\\.file\\..*|java\\.sql\\..*|org\\.rocksdb\\..*")
            .or(usesMember(
                    "use the process's surroundings", "java\\.lang\\.System\\.(in|out|err|getenv|getProperty|exit)"));

    private static final ArchCondition<JavaClass> USE_THREADS = usesClass(
                    "use threads",
                    "java\\.lang\\.(Thread|Process.*)|java\\.util\\.(Timer|concurrent\\.(.*Executor.*|ForkJoin.*|locks\\..*))")
            .or(usesMember("borrow threads", "java\\.util\\..*\\.(parallel\\w*|\\w+Async)"));

    private static final ArchCondition<JavaClass> READ_THE_SYSTEM_CLOCK = usesMember(
            "read the system clock",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime)|java\\.time\\.\\w+\\.(now|system\\w*)");

    private static final ArchCondition<JavaClass> DRAW_AMBIENT_RANDOMNESS = usesClass(
                    "make their own randomness", "java\\..*(\\.Random|SecureRandom|ThreadLocalRandom|SplittableRandom)")
            .or(
                    usesMember(
                            "draw ambient randomness",
                            "java\\.lang\\.Math\\.random|java\\.util\\.UUID\\.randomUUID|.*\\.RandomGenerator\\.(getDefault|of)"));

    private static final ArchCondition<JavaClass> REACH_OUTSIDE =
            USE_SOCKETS.or(USE_FILES).or(USE_THREADS).or(READ_THE_SYSTEM_CLOCK).or(DRAW_AMBIENT_RANDOMNESS);

    private static final List<String> SERVICES = List.of("intake", "payment", "stock", "shipping");

    @ParameterizedTest
    @ValueSource(strings = {"events", "spi", "step", "intake", "payment", "stock", "shipping"})
    void businessRulesAreGivenAllThatTheyUse(String module) {
        forbid(module, REACH_OUTSIDE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"engine", "api", "directory"})
    void runtimeLeavesSocketsThreadsAndTimeToTheLoop(String module) {
        forbid(module, USE_SOCKETS.or(USE_THREADS).or(READ_THE_SYSTEM_CLOCK));
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "step", "intake", "payment", "stock", "shipping"})
    void noServiceIsImportedByAnother(String module) {
        forbid(
                module,
                dependOnClassesThat(
                        resideInAnyPackage(packages(SERVICES.stream().filter(other -> !other.equals(module))))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"engine", "spi", "replication", "storage"})
    void machineryKnowsNothingOfOrders(String module) {
        forbid(module, importAnythingBut("engine", "spi", "replication", "storage", "platform"));
    }

    /** A checker that shared the pipeline's code would share its mistakes. */
    @ParameterizedTest
    @ValueSource(strings = {"simulators", "client", "load", "verify"})
    void outsidersSeeThePipelineOnlyOverHttp(String module) {
        forbid(module, importAnythingBut("simulators", "load", "verify", "client", "platform", "transport"));
    }

    /** The other classes named here only make a new state, or read a stored one. */
    @Test
    void onlyTheStateMachineMovesAnOrder() {
        noClasses()
                .that()
                .haveNameNotMatching(
                        "larkspur\\.intake\\.orders\\.(Lifecycle|OrderState|OrderLayout|OrderRecord|PlainRows|OldOrders)")
                .should()
                .setFieldWhere(describe(
                        "it is an order's status, step, hold or charge",
                        access -> access.getTarget()
                                .getFullName()
                                .matches(".*\\.OrderState\\.(status|step|hold|charge)")))
                .check(PRODUCT);
    }

    /**
     * Each layer uses only those below it, and its packages don't use each other. The features are the exception, since a wait, a change and
     * a recovery each move the saga and are moved by it.
     */
    @Test
    void intakesPackagesAreLayers() {
        List<String> features =
                List.of("saga", "waits", "changes", "storefront", "archive", "recovery", "operator", "requests");
        List<List<String>> upward = List.of(
                List.of("v1"),
                List.of("tables"),
                List.of("orders"),
                List.of("backlog"),
                List.of("feed", "keys", "letters"),
                features);
        List<String> below = new ArrayList<>();
        for (List<String> layer : upward) {
            for (String name : layer) {
                Stream<String> usable =
                        Stream.concat(below.stream(), layer.equals(features) ? layer.stream() : Stream.of(name));
                forbid(
                        "intake." + name,
                        dependOnClassesThat(resideInAPackage("larkspur.intake..")
                                .and(not(resideInAnyPackage(packages(usable.map("intake."::concat)))))));
            }
            below.addAll(layer);
        }
        classes()
                .that()
                .resideInAPackage("larkspur.intake.*..")
                .should()
                .resideInAnyPackage(packages(below.stream().map("intake."::concat)))
                .check(PRODUCT);
    }

    @Test
    void onlyFinishStoresAnOrder() {
        noClasses()
                .that()
                .resideInAPackage("larkspur.intake..")
                .and()
                .haveNameNotMatching("larkspur\\.intake\\.Finish")
                .should(usesMember("set a subject's state", "larkspur\\.spi\\.Transaction\\.set"))
                .check(PRODUCT);
    }

    /**
     * A class of the server whose timer sets itself again is one of the {@code PeriodicJobs}. Name it here only if it ends with its task, or
     * if another finding shows its trouble.
     */
    @Test
    void theHealthReportJudgesEveryJobThatRepeats() {
        String others = """
                Archive Archivist Attempt BacklogAuditor Backup Batch CheckedAdapter ErasureSweeper Feed Inquiry
                KeyConfirmation KeyFreshness Labels LastFlush LoweredLimit NodeMetrics Opening OwnOptions
                PaymentClocks PeerReadCheck ProviderAddresses Rehearsal Resealer RollCall SealedFileRestore
                SettingMarks SettingsWatch ShardProbe ShardRollCall Shipper StoreWorker Sweep SweepBatch WarmUpTraffic
               """;

        assertThat(PRODUCT
                        .that(resideInAnyPackage(packages(Stream.of("archive", "backup", "feed", "node", "providers"))))
                        .stream()
                        .filter(type -> type.getMethods().stream().anyMatch(ArchitectureTest::schedulesItself))
                        .filter(type -> type.getFields().stream()
                                .noneMatch(field -> field.getRawType().isEquivalentTo(PeriodicJobs.Job.class)))
                        .map(JavaClass::getSimpleName))
                .as("classes that repeat a job, and must have a PeriodicJobs.Job or be named in this test")
                .isSubsetOf(others.split("\\s"));
    }

    /** A lambda's calls count as those of the method that it is written in. */
    private static boolean schedulesItself(JavaMethod method) {
        if (method.getMethodCallsFromSelf().stream()
                .noneMatch(call -> call.getName().equals("schedule"))) {
            return false;
        }
        Set<JavaMember> reached = new HashSet<>();
        Deque<JavaCodeUnit> left = new ArrayDeque<>(List.of(method));
        while (!left.isEmpty()) {
            for (JavaAccess<?> access : left.pop().getAccessesFromSelf()) {
                if (access.getTargetOwner()
                                .getPackageName()
                                .equals(method.getOwner().getPackageName())
                        && access.getTarget().resolveMember().orElse(null) instanceof JavaCodeUnit next
                        && reached.add(next)) {
                    left.push(next);
                }
            }
        }
        return reached.contains(method);
    }

    @Test
    void theCheckOfAdaptersSharesNoCodeWithTheSimulators() {
        forbid("conformance", importAnythingBut("conformance", "platform", "transport"));
    }

    @Test
    void theDemoShopUsesOnlyWhatAStorefrontCould() {
        forbid("shop", importAnythingBut("shop", "client", "pages", "platform", "transport"));
    }

    @Test
    void everyKindOfReachIsNoticed() {
        var offender = new ClassFileImporter().importClasses(Offender.class);

        assertThat(List.of(USE_SOCKETS, USE_FILES, USE_THREADS, READ_THE_SYSTEM_CLOCK, DRAW_AMBIENT_RANDOMNESS))
                .allMatch(kind -> noClasses().should(kind).evaluate(offender).hasViolation());
    }

    static final class Offender {
        List<Object> reach() throws Exception {
            Supplier<Instant> byReference = Instant::now;
            return List.of(
                    new java.net.Socket(),
                    Files.size(Path.of("")),
                    Thread.currentThread(),
                    byReference,
                    UUID.randomUUID());
        }
    }

    private static void forbid(String module, ArchCondition<JavaClass> deed) {
        noClasses()
                .that()
                .resideInAnyPackage(packages(Stream.of(module)))
                .should(deed)
                .check(PRODUCT);
    }

    private static ArchCondition<JavaClass> importAnythingBut(String... modules) {
        return dependOnClassesThat(
                resideInAPackage("larkspur..").and(not(resideInAnyPackage(packages(Stream.of(modules))))));
    }

    private static ArchCondition<JavaClass> usesClass(String description, String names) {
        return dependOnClassesThat(nameMatching(names)).as(description);
    }

    private static ArchCondition<JavaClass> usesMember(String description, String names) {
        return accessTargetWhere(describe(
                        description,
                        access -> (access.getTargetOwner().getName() + "." + access.getName()).matches(names)))
                .as(description);
    }

    private static String[] packages(Stream<String> modules) {
        return modules.map(module -> "larkspur." + module + "..").toArray(String[]::new);
    }
}
